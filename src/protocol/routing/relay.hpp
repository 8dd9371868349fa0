// Moves segments from one machine to another, hop by hop. It may drop any of them.
#pragma once

#include "protocol/routing/routes.hpp"

namespace hearsay {

struct SegmentHeader {
  static constexpr std::uint8_t kBulk = 1;
  // It holds messages with no difference of their own, so each hop sends its machine row first.
  static constexpr std::uint8_t kNeedsMachineRow = 2;

  MachineId source = 0;
  MachineId destination = 0;
  std::uint8_t hops = 0;
  std::uint8_t flags = 0;
};
static_assert(sizeof(SegmentHeader) == 6);

class Relay {
 public:
  Relay(Context& context, const Links& links, const Routes& routes)
      : context_(context), links_(links), routes_(routes) {}

  // The first link to that machine, if it has room for a segment of this machine's own.
  // It does not lead to `avoid` if another is as good.
  [[nodiscard]] Link* exit_for(MachineId machine, bool bulk, MachineId avoid = kMaxMachines) const;
  // Queues a segment whose body is `head` and then `data`.
  void send(Link& link, SegmentHeader header, Bytes head, Bytes data);

  // Returns whether the segment is for this machine, and passes any other on.
  bool on_segment(Link& link, Reader& in);
  void on_machine_row(Link& link, Reader& in);
  void put_machine_row(Link& link);
  // Call once a turn.
  void measure();

 private:
  [[nodiscard]] bool has_room(const Link& link, bool bulk, std::size_t limit) const;

  Context& context_;
  const Links& links_;
  const Routes& routes_;
  std::size_t queued_bytes_ = 0;
};

}  // namespace hearsay
