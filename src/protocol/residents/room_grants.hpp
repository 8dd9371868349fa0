// Shares the room in one worker's queue, in turn among the senders that ask for it.
#pragma once

#include <algorithm>
#include <deque>
#include <functional>
#include <hearsay/types.hpp>
#include <optional>
#include <unordered_map>
#include <vector>

#include "protocol/tuning/transport.hpp"

namespace hearsay {

// All sizes are of letters, as the queue stores them.
struct QueueLevel {
  std::uint64_t read = 0;    // All that the worker has ever taken.
  std::uint64_t queued = 0;  // In the ring and behind it.
  std::size_t room = 0;      // What it can take now,
  std::size_t largest = 0;   // and in one letter.
  std::size_t ring = 0;
  std::size_t freed = 0;  // More room, as soon as spilled letters have moved to the ring.
  bool is_cpu_short = false;
};

// What a sender has waiting, behind all that it has sent.
struct RoomRequest {
  std::uint32_t next = 0;  // The first of those letters.
  std::uint32_t all = 0;
};

// What a channel without an account may have in flight behind its first message.
inline std::uint32_t ungranted_bytes(const TransportTuning& tuning, std::size_t ring) {
  return static_cast<std::uint32_t>(std::min(tuning.ungranted_bytes, ring / 8));
}

// A channel with little in flight needs no grant, and uses room that nobody was promised. Any other
// has an account here, and sends only what was granted.
//
// While the worker keeps up, grants stay within its ring, so that senders wait for it and nothing
// is spilled. When it does not, they go on to fill its quota on disk, unless that would take the
// CPU which it needs for reading.
class RoomGrants {
 public:
  explicit RoomGrants(const TransportTuning& tuning) : tuning_(tuning) {}

  [[nodiscard]] bool has_accounts() const { return !accounts_.empty(); }
  [[nodiscard]] bool has_waiters() const { return !waiting_.empty(); }
  // Whether the worker does, as of the last `serve`.
  [[nodiscard]] bool keeps_up(Time now) const { return now - kept_up_at_ <= tuning_.keep_up_time; }
  // Whether its queue has outgrown its ring while it reads, on a machine that has no CPU left. The
  // agent outranks it, and would spend all on taking in what only waits. So every sender needs a
  // grant.
  [[nodiscard]] bool is_swamped() const { return is_swamped_; }
  // What the sender may still send. Nothing if it has no account.
  [[nodiscard]] std::optional<std::uint32_t> room_of(WorkerId sender) const;
  // Calls `visit(sender)` for each whose next letter waits for room.
  template <class Visit>
  void for_each_held_back(Visit visit) const {
    for (const WorkerId sender : waiting_) {
      const Account& account = accounts_.at(sender);
      if (account.granted < account.request.next) visit(sender);
    }
  }
  // The room that this sender must leave to others.
  [[nodiscard]] std::size_t kept_from(WorkerId sender) const;

  // The sender's letters took this much. Call it before `request`.
  void use(WorkerId sender, std::size_t bytes, Time now);
  // Replaces the sender's last request. `round_trip` is to its machine.
  void request(WorkerId sender, RoomRequest request, Time round_trip, Time now);
  // The same, for a sender whose letter found no room.
  void refuse(WorkerId sender, std::size_t letter, Time round_trip, Time now);

  // Grants what it can, and adds those who must be told to `granted`. Call it each turn while
  // there are accounts or spilled letters.
  void serve(const QueueLevel& level, Time now, std::vector<WorkerId>& granted);
  void clear();
  // Ends the accounts of the senders that `is_gone` picks, and adds those to `dropped`.
  void drop(const std::function<bool(WorkerId)>& is_gone, std::vector<WorkerId>& dropped);

 private:
  struct Account {
    RoomRequest request;
    std::uint32_t granted = 0;
    std::uint32_t used = 0;  // In all. It saturates.
    std::uint8_t refusals = 0;
    bool waits = false;
    bool has_lapsed = false;  // A grant of its has, since its last letter came.
    Time round_trip = 0;
    Time active_at = 0;
  };

  void set_granted(Account& account, std::size_t bytes);
  bool top_up(Account& account, std::size_t target, const QueueLevel& level, Time now);
  void end_leases(Time now);
  [[nodiscard]] std::size_t headroom(const QueueLevel& level, const Account& account,
                                     Time now) const;
  void follow_reader(const QueueLevel& level, Time now);

  const TransportTuning& tuning_;
  std::unordered_map<WorkerId, Account> accounts_;
  std::deque<WorkerId> waiting_;
  std::size_t reserved_ = 0;  // The sum of the grants.
  // Room is reserved for a round trip and needed for an instant, so grants alone could be too slow
  // for a load that needed none. While the queue is short, any account allows this much. It grows
  // slowly, and halves with each refusal.
  std::uint32_t at_own_risk_ = 0;
  bool is_short_ = false;
  bool is_swamped_ = false;
  Time leases_checked_at_ = 0;

  // When the worker last had emptied its ring or read a ringful, and its place then.
  Time kept_up_at_ = 0;
  std::uint64_t kept_up_to_ = 0;
  Time followed_at_ = 0;
  std::uint64_t read_ = 0;
  Time read_at_ = kLongAgo;    // When that last rose.
  std::uint64_t arrived_ = 0;  // All that was ever queued.
  Time paced_until_ = 0;       // When a queue that only grows may have got so far.
  std::uint64_t backlog_ = 0;  // What may be queued on top of the ring.
};

}  // namespace hearsay
