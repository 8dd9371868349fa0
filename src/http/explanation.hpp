// All that `hearsay why` and the dashboard's panel tell of one worker.
#pragma once

#include <utility>

#include "http/hearers.hpp"

namespace hearsay::http {

// Another worker's backlog, and how many of its messages are from the worker in question.
struct Feeding {
  Backlog backlog;
  std::uint64_t messages = 0;
};

struct Explanation : Hearers {
  std::optional<QueueStatus> queue;  // Only its own agent knows this.
  std::vector<StuckChannel> stuck;   // To or from it. Only a sender's agent knows of each.

  Health health;  // With only its own backlog.
  std::vector<Feeding> feeds;

  [[nodiscard]] bool healthy() const {
    return !presence.is_silent() && stuck.empty() && (!queue || queue->stuck_channels == 0) &&
           health.backlogs.empty() && health.crash_loops.empty() && health.slow.empty() &&
           health.saving.empty();
  }
};

// A backlog names only its top senders, but a sender's own agent knows all that it feeds. That
// count is of another moment, so it is held to what the named ones leave.
inline std::uint64_t share_of(const Backlog& backlog, WorkerId sender,
                              std::span<const Status> agents) {
  const auto named = std::ranges::find(backlog.feeders, sender, &Feeder::sender);
  if (named != backlog.feeders.end()) return named->unread;
  std::uint64_t rest = backlog.unread;
  for (const Feeder& feeder : backlog.feeders) rest -= std::min(rest, feeder.unread);
  for (const Status& agent : agents) {
    for (const FedBacklog& fed : agent.fed_backlogs) {
      if (fed.sender == sender && fed.receiver == backlog.worker) return std::min(fed.queued, rest);
    }
  }
  return 0;
}

// `agents` are those that can be read from this host.
inline Explanation explain(Queries& queries, WorkerId worker, std::span<const Status> agents) {
  Explanation explanation{hearers_of(queries, worker)};
  for (const Status& agent : agents) {
    for (const QueueStatus& queue : agent.queues) {
      if (queue.worker == worker) explanation.queue = queue;
    }
    for (const StuckChannel& channel : agent.stuck) {
      if (channel.sender == worker || channel.receiver == worker)
        explanation.stuck.push_back(channel);
    }
  }
  explanation.health = health_of(queries, worker);
  for (Backlog& backlog : std::exchange(explanation.health.backlogs, {})) {
    if (backlog.worker == worker) {
      explanation.health.backlogs.push_back(std::move(backlog));
    } else if (const std::uint64_t messages = share_of(backlog, worker, agents); messages != 0) {
      explanation.feeds.push_back({std::move(backlog), messages});
    }
  }
  return explanation;
}

}  // namespace hearsay::http
