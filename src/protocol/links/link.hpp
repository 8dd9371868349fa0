// One connection to another agent: its queues, its clock and its health.
#pragma once

#include <bitset>

#include "base/pool.hpp"
#include "knowledge/difference.hpp"
#include "protocol/common/context.hpp"
#include "protocol/common/seams.hpp"
#include "protocol/links/link_health.hpp"
#include "protocol/links/link_window.hpp"
#include "protocol/links/offer_book.hpp"
#include "protocol/links/segment_queue.hpp"

namespace hearsay {

using MachineSet = std::bitset<kMaxMachines>;

// Bounds the difference between the two ends' clocks, with no assumption about delays. A frame
// cannot arrive before it was sent, which bounds the difference from one side; the peer's same
// reasoning, which each frame carries, bounds it from the other.
class LinkClock {
 public:
  void observe(Time sent_at, Time now);
  // This machine's clock has been moved on.
  void skip(Time span) {
    for (Time& window : windows_) window += window != kEndOfTime ? span : 0;
    steady_offset_ += span;
  }
  // `proven` is what all of the peer's earlier words still prove. Its latest bound is loose by as
  // long as this machine's frames have lately been held up.
  void learn_peer_bound(Time bound, Time proven);
  [[nodiscard]] bool is_known() const { return known_; }

  // This clock minus the peer's is at most this.
  [[nodiscard]] Time bound() const { return std::min(windows_[0], windows_[1]); }
  // An instant of the peer's, on this clock, never later than it really was.
  [[nodiscard]] Time earliest(Time peer_instant) const {
    return peer_instant + std::min(bound(), -tight_peer_bound_) - kDriftMargin;
  }
  // The same for one that has passed, whatever the peer says.
  [[nodiscard]] Time restate(Time peer_instant, Time now) const {
    return std::clamp(earliest(peer_instant), -(Time{1} << 59), now);
  }
  // By how much those may be too early.
  [[nodiscard]] Time uncertainty() const {
    return std::max<Time>(0, bound() + tight_peer_bound_) + 2 * kDriftMargin;
  }
  [[nodiscard]] Time best_offset() const { return (bound() - peer_bound_) / 2; }
  [[nodiscard]] Time round_trip() const { return std::max<Time>(0, bound() + peer_bound_); }
  // Over the link's whole life, so that no queue or stall counts.
  [[nodiscard]] Time least_round_trip() const { return known_ ? least_round_trip_ : 0; }
  // How old the length of the way makes a frame look. One late frame may only have been held up, so
  // this rises only after a second in which frames kept coming, and all were that late.
  [[nodiscard]] Time transit() const { return transit_; }
  // The share of the round trip that is the way here. What has lately been added to it is put down
  // to the direction in which it came, and only in the course of minutes to both alike.
  [[nodiscard]] Time way_here() const {
    const Time least = least_round_trip() / 2;
    const Time most = known_ ? std::max(least, round_trip() - least) : 0;
    return std::clamp(bound() - steady_offset_, least, most);
  }
  // When the frame that is being read was sent, on the peer's clock.
  [[nodiscard]] Time last_sent_at() const { return sent_at_; }

 private:
  // A bound is at most two seconds old, and clocks drift by far less than this in that time.
  static constexpr Time kDriftMargin = kMillisecond;

  std::array<Time, 2> windows_{kEndOfTime, kEndOfTime};
  Time window_began_ = 0;
  Time observed_at_ = kLongAgo;
  // Frames have kept coming since then, and this is how old the promptest of them looked.
  Time steady_since_ = 0;
  Time steady_transit_ = kEndOfTime;
  // When the first and the last of those were sent, on the peer's clock.
  Time sent_since_ = 0;
  Time sent_at_ = 0;
  Time transit_ = 0;
  Time steady_offset_ = 0;  // Follows `best_offset` no faster than clocks can drift.
  Time peer_bound_ = 0;
  Time tight_peer_bound_ = 0;
  Time least_round_trip_ = kEndOfTime;
  bool known_ = false;
};

// A link that has queued this much takes no more bulletins.
inline constexpr std::size_t kMaxControlBytes = 256 << 10;

inline constexpr std::uint8_t kLastResortCost = 255;

struct Link {
  enum class Stage : std::uint8_t {
    dialling,
    greeting,
    comparing_names,
    estranged,  // The ends disagree on who is in the fleet. Only the record crosses, to settle
                // that.
    enrolling,  // The peer is not yet a member.
    open,
    closed,
  };

  Link(LinkId link_id, Context& context)
      : id(link_id),
        since(context.now),
        health(context.tuning.network.links),
        window(context.tuning.network.links),
        row_writer(context.bases),
        row_reader(context.bases) {}

  // Asks for a frame by this time.
  void send_by(Time time) { due = std::min(due, time); }
  // A neighbour hears back in good time, so that it can tell quickly when it does not.
  void answer(Time now, Time within) { send_by(now + (peer_presses ? 0 : within)); }
  [[nodiscard]] std::size_t queued() const {
    return control.size() + express.size() + small.size() + bulk.size() + sliced.size();
  }
  // Whether the next frame could take some of the segments that are queued.
  [[nodiscard]] bool can_send() const {
    return (express.size() != 0 ? window.express_room() : window.room()) != 0;
  }
  [[nodiscard]] bool answers() const { return verdict < LinkVerdict::late; }
  // For show.
  [[nodiscard]] LinkState state() const {
    if (verdict == LinkVerdict::down) return LinkState::down;
    return answers() ? LinkState::up : LinkState::suspect;
  }

  LinkId id;
  Time since;  // When it entered its stage.
  Stage stage = Stage::greeting;
  MachineId peer = 0;
  Identity identity;
  bool dialled = false;
  bool errand = false;       // It serves a reservation, and carries nothing else.
  bool gathers_all = false;  // An errand whose dialler needs every floor, since it is to vote.
  // Its peer has no era, and is only told things. No route leads there, or through there.
  bool to_listener = false;
  bool offered = false;  // To other machines, as a way through this one.
  bool is_left_over =
      false;  // From the layout before. It keeps to the slots until it is withdrawn.
  bool is_last_resort = false;  // For other machines' routes, whatever its `cost`.
  bool direct = false;  // It is outside the grid, and worth its frames as a way to its peer.
  bool leaves_zone = false;
  std::uint8_t dimension = 0;
  std::uint8_t cost = 1;  // In the search for routes.
  std::uint64_t bit = 0;  // Of its place in `Links::neighbours`, once it has one.
  LinkVerdict verdict = LinkVerdict::down;
  LinkVerdict recalled_in = LinkVerdict::clear;  // The verdict when the relay last looked.

  RecordStream in;
  RecordStream slices;  // The segments that come in them.
  std::uint64_t bytes_read = 0;
  LinkClock clock;
  LinkHealth health;
  LinkWindow window;
  Time dial_time = 0;  // How long its dialler waited for the connection.
  // Added to the present time, that of the last frame read, plus as long as this agent may have had
  // it.
  Time echo_shift = 0;
  bool peer_presses = false;  // Its window is filling, so it needs answers at once.
  Time down_at = 0;
  Time doubted_at = 0;      // When it last did badly soon after being down or new.
  Time used_at = 0;         // When it last brought a segment, or was `direct`.
  Time told_wall_lead = 0;  // This machine's wall clock minus its system clock, as the peer has it.
  Time peer_clock_shift = 0;
  Time peer_cycle = 0;  // Of its slots, or 0 if it has CPU to spare.

  // Records for the next frames. Bulk segments go last, and only so many at a time.
  Buffer control;
  std::size_t control_limit = kMaxControlBytes;
  // For a window that only express segments have room in.
  enum Sharer : std::uint8_t { kExpress, kOthers };
  WeightedTurns<2> turns{{3, 1}};
  SegmentQueue express;
  SegmentQueue small;
  Buffer bulk;
  // Segments that were too much for one frame. They go in slices, ahead of those still queued.
  Buffer sliced;
  Time due = kEndOfTime;
  Time sent_at = 0;
  bool kernel_full = false;  // The system had not taken the last frames.

  // A queued segment relies on the machine row, which must then go ahead of it.
  bool needs_machine_row = false;
  std::uint64_t machine_row_sent = 0;
  DifferenceWriter row_writer;
  DifferenceReader row_reader;
  // The last bases written and read, from which the next are differences.
  BaseRef base_sent;
  BaseRef base_read;
  bool is_owed_base = true;
  // `health.sent()` has passed this once the last base is a small part of what the link carries.
  std::uint64_t base_outweighed_at = 0;
  Time base_sent_at = 0;
  Time bases_rationed_until = 0;

  OfferBook rolls;
  BeatBook beats;
  OfferBook states;
  // As bits: whose bulletins to pass on to it, and whose it was asked for.
  std::vector<std::uint64_t> peer_wants;
  std::vector<std::uint64_t> wanted;
  std::uint64_t told_digest = 0;
  std::optional<std::uint64_t> founding;  // The peer's, by its last word.
  Branch branch;                          // Likewise.
  std::uint64_t told_rested = 0;
  std::uint64_t lacked_entry = 0;  // The peer's rest of ids, if this end had not come so far.
  bool owes_names = false;
  bool has_own_state = false;     // It has been given this machine's link state.
  std::uint64_t floors_sent = 0;  // Their version.
  bool floors_owed = false;
};

}  // namespace hearsay
