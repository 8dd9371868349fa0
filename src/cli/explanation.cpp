#include "cli/explanation.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "cli/health.hpp"
#include "cli/published.hpp"
#include "cli/table.hpp"

namespace hearsay::cli {
namespace {

constexpr std::size_t kSlownessShown = 3;

std::string describe_life(const Names& names, const Presence& presence) {
  std::string_view pattern;
  switch (presence.cause) {
    case Cause::none:
      pattern = "{worker} is alive on {machine}.";
      break;
    case Cause::never_started:
      pattern =
          presence.incarnation == 0
              ? "{worker} has never started: the agent of {machine} has not seen it open."
              : "{worker} has not started since {machine} booted, and has shown no life {since}.";
      break;
    case Cause::closed:
      pattern = "{worker} on {machine} closed {when}.";
      break;
    case Cause::crashed:
      pattern = "{worker} on {machine} crashed: it ended without closing {when}.";
      break;
    case Cause::stalled:
      pattern =
          "{worker} on {machine} is stalled: its process exists, but has not called the library "
          "{since}. It may be stopped, hung or busy.";
      break;
    case Cause::machine_unheard:
      pattern =
          "{worker} is out of reach: its machine {machine} is not heard, and it has shown no life "
          "{since}. The machine or its agent may be down or cut off; the worker "
          "itself may still run.";
      break;
  }
  std::string when = "at a time that is not known here";
  std::string since = "for a time that is not known here";
  if (const Duration age = presence.silent_for; age != kUnknownAge) {
    when = fmt::format("{} ago, at {}", rough(age), utc_time(age));
    since = fmt::format("for {}, since {}", rough(age), utc_time(age));
  }
  return fmt::format(fmt::runtime(pattern), fmt::arg("worker", names.worker(presence.worker)),
                     fmt::arg("machine", names.home_of(presence)), fmt::arg("when", when),
                     fmt::arg("since", since));
}

std::string who(const Names& names, const Holder& holder) {
  return fmt::format("{} on {}", names.worker(holder.worker), names.home_of(holder.worker));
}

// `subject` is what the sentences call the incarnation that `answer` is about.
void describe_hearers(const Names& names, const Freshest& answer, std::string_view subject,
                      std::vector<std::string>& lines) {
  const bool has_lost_reader = answer.lost_reader.incarnation != 0;
  if (has_lost_reader) lines.push_back(describe_lost_reader(names, answer.lost_reader, subject));
  if (!answer.readers.empty()) {
    lines.push_back(fmt::format("{}{} heard from {} last, and read its send number {}.",
                                has_lost_reader ? "Of those still running, " : "",
                                who(names, answer.readers[0]), subject,
                                answer.readers[0].send_count));
  }
  if (!answer.keepers.empty() && answer.keepers[0].stamp.known()) {
    lines.push_back(fmt::format("{} keeps its state as of {}.", who(names, answer.keepers[0]),
                                describe(answer.keepers[0].stamp)));
  }
  if (!answer.holders.empty()) {
    lines.push_back(fmt::format("{} holds the newest knowledge of {}: {}.",
                                who(names, answer.holders[0]), subject,
                                describe(answer.holders[0].stamp)));
  }
}

void describe_knowledge(const Names& names, const Explanation& explanation,
                        std::vector<std::string>& lines) {
  describe_hearers(names, explanation.current, "it", lines);
  if (!explanation.current.holders.empty()) {
    if (const Duration age = explanation.presence.unheard_for; age != kUnknownAge)
      lines.push_back(
          fmt::format("Another worker last learnt something new of it {} ago.", rough(age)));
  } else if (explanation.presence.incarnation != 0) {
    lines.emplace_back("No running worker is known to have heard of its current incarnation.");
    describe_hearers(names, explanation.previous, "an earlier incarnation", lines);
  }
  if (const Ranking& keepers = explanation.current.keepers;
      !keepers.empty() && !keepers[0].stamp.known()) {
    lines.push_back(fmt::format("{} says that it keeps its state, but that cannot be checked.",
                                who(names, keepers[0])));
  } else if (!keepers.empty()) {
    const bool is_earlier = keepers[0].stamp.incarnation < explanation.presence.incarnation;
    lines.push_back(fmt::format("{} keeps its newest state: {}{}.", who(names, keepers[0]),
                                describe(keepers[0].stamp), is_earlier ? ", an earlier one" : ""));
  }
  const auto is = [&](bool Coverage::*sure) {
    return explanation.current.coverage.*sure &&
           (!explanation.current.holders.empty() || explanation.previous.coverage.*sure);
  };
  if (!is(&Coverage::reliable_in_view)) {
    lines.emplace_back("Who has heard of it or keeps its state is not reliably known here.");
  } else if (!is(&Coverage::reliable)) {
    lines.emplace_back("Workers on the machines that are unheard may know more of it.");
  }
}

std::string describe_backlog(const Explanation& explanation) {
  const auto& queue = explanation.queue;
  if (!queue) {
    return fmt::format("It had {} when last reported.",
                       counted(explanation.presence.unread, "unread message"));
  }
  if (queue->unread == 0) return "It has no unread messages.";
  return fmt::format("It has {}, the oldest {} old, with {} on disk.",
                     counted(queue->unread, "unread message"), rough(queue->oldest_unread),
                     rough_size(queue->spilled_bytes));
}

void describe_health(const Names& names, const Explanation& explanation,
                     std::vector<std::string>& lines) {
  for (const Backlog& backlog : explanation.health.backlogs) {
    lines.push_back(
        fmt::format("That is a backlog {} old, {}, and filled by {}, of {} when last reported.",
                    rough(backlog.oldest_unread), describe_trend(backlog),
                    describe_feeders(names, backlog), backlog.unread));
  }
  const std::vector<Slowness>& slow = explanation.health.slow;
  for (const Slowness& one : std::span(slow).first(std::min(slow.size(), kSlownessShown)))
    lines.push_back(describe(names, one));
  if (slow.size() > kSlownessShown)
    lines.push_back(
        fmt::format("`hearsay health` lists {} more such.", slow.size() - kSlownessShown));
  for (const SavingTrouble& one : explanation.health.saving) {
    lines.push_back(fmt::format("Its saves are held up, since {}.",
                                describe(names, one.obstacle, one.awaited)));
  }
  for (const auto& [backlog, messages] : explanation.feeds) {
    lines.push_back(fmt::format("It feeds the backlog of {}: {} of {}, {} old and {}.",
                                names.worker(backlog.worker), messages,
                                counted(backlog.unread, "unread message"),
                                rough(backlog.oldest_unread), describe_trend(backlog)));
  }
}

std::string describe_stuck(const Names& names, const StuckChannel& channel,
                           const Presence& subject) {
  const std::string sender = names.worker(channel.sender);
  const std::string receiver = names.worker(channel.receiver);
  std::string cause;
  switch (channel.obstacle) {
    case Obstacle::receiver_not_running:
      cause = receiver + " is not running";
      break;
    case Obstacle::receiver_unreachable:
      cause = "machine " + names.home_of(channel.receiver) + " cannot be reached";
      // A channel stays with the machine that its messages left for.
      if (const WorkerEntry* entry = names.fleet().worker(channel.receiver);
          entry != nullptr && entry->moves != 0) {
        cause += ", or else the one that " + receiver + " was moved from";
      }
      break;
    case Obstacle::receiver_full:
      cause = "the queue of " + receiver + " is full";
      if (channel.receiver == subject.worker && subject.unread == 0) {
        cause += fmt::format(
            ", though nothing is unread. Outcomes of dropped messages take its room until {} "
            "reads them, and it cannot while {} leaves an earlier message unconfirmed",
            sender, receiver);
      }
      break;
    case Obstacle::receiver_stopping:
      cause = receiver + " has stopped taking messages";
      break;
    case Obstacle::outcomes_unread:
      return fmt::format(
          "The channel from {0} to {1} has been stuck for {2}: {0} has not read the outcomes of "
          "its "
          "failed messages, and must call `outcomes`.",
          sender, receiver, rough(channel.stuck_for));
  }
  return fmt::format("The channel from {} to {} has been stuck for {} with {}: {}.", sender,
                     receiver, rough(channel.stuck_for), counted(channel.waiting, "message"),
                     cause);
}

}  // namespace

std::string describe_lost_reader(const Names& names, const Holder& reader,
                                 std::string_view subject) {
  return fmt::format(
      "{} read the last known message from {}, send number {}, but has since gone silent or "
      "restarted.",
      who(names, reader), subject, reader.send_count);
}

std::vector<std::string> sentences(const Names& names, const Explanation& explanation) {
  const Presence& presence = explanation.presence;
  std::vector<std::string> lines{describe_life(names, presence)};
  if (presence.is_excused()) lines.emplace_back("It is optional, so it does not count as silent.");
  for (const Busy& busy : explanation.health.busy)
    lines.push_back(
        fmt::format("It has said that it is busy for another {}.", rough(busy.remaining)));
  for (const CrashLoop& loop : explanation.health.crash_loops) {
    lines.push_back(fmt::format("It is in a crash loop: {} crashes in {}, the last at {}.",
                                loop.crashes, rough(loop.first_age - loop.last_age),
                                utc_time(loop.last_age)));
  }
  if (presence.restarts != 0) {
    lines.push_back(fmt::format("It has restarted {} since its machine booted or it moved.",
                                counted(presence.restarts, "time")));
  }
  describe_knowledge(names, explanation, lines);
  if (presence.incarnation != 0) lines.push_back(describe_backlog(explanation));
  if (explanation.queue && explanation.queue->disk_wait != Duration()) {
    lines.push_back(
        fmt::format("Its queue waits for the disk of {}, which has not answered for {}.",
                    names.home_of(presence.worker), rough(explanation.queue->disk_wait)));
  }
  describe_health(names, explanation, lines);
  if (explanation.queue && explanation.queue->refusals != 0) {
    lines.push_back(
        fmt::format("It has had {} refused.", counted(explanation.queue->refusals, "send")));
  }
  for (const StuckChannel& channel : explanation.stuck) {
    lines.push_back(describe_stuck(names, channel, presence));
  }
  const std::uint64_t listed =
      std::ranges::count(explanation.stuck, presence.worker, &StuckChannel::sender);
  if (explanation.queue && explanation.queue->stuck_channels > listed) {
    lines.push_back(fmt::format("It sends on {}, which its agent has no room to list.",
                                counted(explanation.queue->stuck_channels - listed,
                                        listed == 0 ? "stuck channel" : "more stuck channel")));
  }
  if (!explanation.health.history.empty()) lines.emplace_back("Lately:");
  for (const Incident& incident : explanation.health.history)
    lines.push_back("  " + describe(names, incident));
  return lines;
}

}  // namespace hearsay::cli
