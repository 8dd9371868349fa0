// Moves segments from one machine to another, hop by hop. It may drop, repeat or reorder any.
//
// The fleet hears of a dead link only after half a second. Until then the machines at its ends mend
// the way by themselves: they send again what it had not delivered, and step round it.
#pragma once

#include "protocol/links/pacer.hpp"
#include "protocol/routing/routes.hpp"
#include "protocol/routing/waybill.hpp"

namespace hearsay {

struct SegmentHeader {
  static constexpr std::uint8_t kBulk = 1;
  // It holds messages with no difference of their own, so each hop sends its machine row first.
  static constexpr std::uint8_t kNeedsMachineRow = 2;
  // It has waited for a link that had more than it could carry.
  static constexpr std::uint8_t kMetQueue = 4;
  // It is a listener's question or its answer, and belongs to no session.
  static constexpr std::uint8_t kForListener = 8;
  // Three bits count what it has used of its allowance for detours and copies.
  static constexpr unsigned kDetourShift = 4;
  static constexpr unsigned kMostDetours = 7;
  static constexpr std::uint8_t kDated = 128;  // It ends in a `SegmentDate`.

  [[nodiscard]] unsigned detours() const { return flags >> kDetourShift & kMostDetours; }
  void use_detours(unsigned count) { flags += count << kDetourShift; }

  MachineId source = 0;
  MachineId destination = 0;
  std::uint8_t hops : 7 = 0;
  bool is_express : 1 = false;  // From level 8. It passes the other segments in every queue.
  std::uint8_t flags = 0;
};
static_assert(sizeof(SegmentHeader) == 6);

// When a segment left. Rolls are rare in a large fleet, so this is how the machines that get
// another's messages keep track of its clock.
struct SegmentDate {
  // In `epoch`: a `Waybill` comes before this. With no other bit, there is only that.
  static constexpr std::uint64_t kHasWaybill = std::uint64_t{1} << 63;

  std::uint64_t epoch = 0;
  Time there = 0;  // On its source's clock.
  Time here = 0;   // On that of the machine that has it, and never too late.

  // Shortens the segment, which has just come on that link.
  static SegmentDate take_from_end(Bytes& segment, const Link& link, Time now);
};

// All that a dated segment ends in.
struct SegmentEnd {
  // Likewise. One that is malformed has no waybill.
  static SegmentEnd take(Bytes& segment, SegmentHeader header, const Link& link,
                         const MachineContext& context);
  // For the segment to be queued on that link with.
  Bytes bytes_for(const Link& link, std::size_t segment_bytes, const MachineContext& context);

  Waybill waybill;
  SegmentDate date;
  bool has_waybill = false;
};

class Relay {
 public:
  Relay(Context& context, const Links& links, const Routes& routes, const Pacer& pacer)
      : context_(context), links_(links), routes_(routes), pacer_(pacer) {}

  // The first link for a segment of this machine's own, of up to so many bytes, if it has room. It
  // does not lead to `avoid` if another is as good. Unless the segment `can_wait`, it may take as
  // much room as a relayed one, so that those never keep a session from the link altogether.
  [[nodiscard]] Link* exit_for(SegmentHeader header, std::size_t bytes, MachineId avoid,
                               bool can_wait) const;
  // Queues a segment whose body is `head` and then `data`.
  void send(Link& link, SegmentHeader header, Bytes head, Bytes data);
  void send(Link& link, SegmentHeader header, Bytes head, Bytes data, const Waybill& waybill);

  // The next of this machine's own to each other machine.
  void date_next_segments() { to_date_.set(); }

  // Returns whether the segment is for this machine, and passes any other on.
  bool on_segment(Link& link, Reader& in);
  void on_machine_row(Link& link, Reader& in);
  void put_machine_row(Link& link);
  // Takes back what the link still holds, since it is late or closed.
  void recall(Link& link);
  // Call once a turn, after the routes are up to date.
  void update();
  // When a segment was last passed on for another machine.
  [[nodiscard]] Time relayed_at() const { return relayed_at_; }

 private:
  [[nodiscard]] bool has_room(const Link& link, SegmentHeader header, std::size_t limit) const;
  [[nodiscard]] bool affords(SegmentHeader header, unsigned detours) const;
  [[nodiscard]] std::uint64_t bit_of_link_to(MachineId machine) const;
  [[nodiscard]] Link* pick(std::uint64_t places, MachineId destination) const;
  // A link to a machine beside those at the end of the `blocked` links, or null.
  [[nodiscard]] Link* side_step(std::uint64_t blocked, std::uint64_t shunned,
                                MachineId destination) const;
  [[nodiscard]] std::uint64_t links_astray(MachineId destination) const;
  // Charges any detour to the header. Null if there is no route.
  Link* choose(SegmentHeader& header, std::size_t bytes, std::uint64_t came_by,
               std::uint64_t avoided) const;
  bool pass_on(Link* onward, SegmentHeader header, Bytes rest, Bytes end = {});
  bool pass_on_dated(const Link& from, Link* onward, SegmentHeader header, Bytes rest);
  void send_recalled(Buffer& records, bool are_copies);
  bool keep_unrouted(SegmentHeader header, Bytes rest, Bytes end, Time until);
  void retry_unrouted();

  Context& context_;
  const Links& links_;
  const Routes& routes_;
  const Pacer& pacer_;
  std::size_t queued_bytes_ = 0;
  Time relayed_at_ = 0;
  MachineSet to_date_;
  Buffer unsent_;  // Records that were recalled before they left,
  Buffer unread_;  // and after.
  // Segments that had no route, oldest first, each behind the time at which it is dropped.
  Buffer unrouted_;
  std::uint64_t routes_version_ = 0;  // At their last try.
};

}  // namespace hearsay
