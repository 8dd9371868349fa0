// What a machine would lose by leaving the fleet now. `hearsay leave` and the agent both judge by
// it.
#pragma once

#include "ipc/view.hpp"

namespace hearsay {

// The text of an order to leave that must evict no worker and fail no message. Any other forces.
inline constexpr std::string_view kLeaveIfIdle = "if idle\n";
// What the agent writes into its lock file before it removes the run folder, so that `leave` can
// tell that from any other removal.
inline constexpr std::string_view kHasLeft = "has left";

struct Hindrance {
  enum class Kind : std::uint8_t { runs, unread, unsent };

  Kind kind = Kind::runs;
  WorkerId column = 0;
  std::uint64_t messages = 0;  // Those that are unread.
};

// At most one for each worker. What is unsent comes from the status, and so is a moment old.
inline std::vector<Hindrance> hindrances_to_leaving(const View& view) {
  std::vector<QueueStatus> queues;
  view.header->status.read([&](const StatusBoard& board) {
    const auto used = board.queues.span();
    queues.assign(used.begin(), used.end());
  });
  std::vector<Hindrance> found;
  const std::size_t residents = std::min<std::size_t>(view.header->residents.load(), kMaxResidents);
  for (const Latch<Permit>& latch : std::span(view.header->permits).first(residents)) {
    const Permit permit = latch.load();
    if (!permit.hosted) continue;
    const WorkerId column = permit.worker;
    const auto listed = std::ranges::find(queues, column, &QueueStatus::worker);
    const QueueStatus queue = listed != queues.end() ? *listed : QueueStatus();
    const Life life = view.life(column);
    const std::uint64_t unread = std::max<std::uint64_t>(
        queue.unread, life.incarnation == permit.incarnation ? life.unread : 0);
    if (permit.phase == Phase::running) {
      found.push_back({Hindrance::Kind::runs, column});
    } else if (unread != 0) {
      found.push_back({Hindrance::Kind::unread, column, unread});
    } else if (queue.send_buffer_bytes != 0) {
      found.push_back({Hindrance::Kind::unsent, column});
    }
  }
  return found;
}

}  // namespace hearsay
