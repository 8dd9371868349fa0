// Why a worker is flagged or its channels are stuck.
#pragma once

#include "cli/view.hpp"
#include "http/hearers.hpp"

namespace hearsay::cli {

// Another worker's backlog, and how many of its messages are from the worker in question.
struct Feeding {
  Backlog backlog;
  std::uint64_t messages = 0;
};

struct Explanation : http::Hearers {
  std::optional<QueueStatus> queue;  // Only its own agent knows this.
  std::vector<StuckChannel> stuck;   // To or from it. Only a sender's agent knows of each.

  Health health;  // With only its own backlog.
  std::vector<Feeding> feeds;

  [[nodiscard]] bool healthy() const {
    return !presence.is_silent() && stuck.empty() && (!queue || queue->stuck_channels == 0) &&
           health.backlogs.empty() && health.crash_loops.empty() && health.slow.empty();
  }
};

// `agents` are those that can be read from this host.
Explanation explain(Observer& observer, WorkerId worker, std::span<const Status> agents);

// Says that the worker which read a subject's last message can no longer be asked.
std::string describe_lost_reader(const Names& names, const Holder& reader,
                                 std::string_view subject);

std::vector<std::string> sentences(const Names& names, const Explanation& explanation);

}  // namespace hearsay::cli
