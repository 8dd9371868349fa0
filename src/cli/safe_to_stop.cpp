#include "cli/safe_to_stop.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <thread>

#include "cli/command.hpp"
#include "cli/confirmation.hpp"
#include "cli/published.hpp"
#include "cli/table.hpp"
#include "protocol/record/fleet_record.hpp"

namespace hearsay::cli {
namespace {

void count_witnesses(const Names& names, const Status& status, StopAdvice& advice) {
  std::size_t witnesses = 0;
  std::size_t left = 0;
  std::vector<MachineId> unheard;
  for (const MachineStatus& machine : status.machines) {
    if (!machine.witness) continue;
    ++witnesses;
    if (machine.machine == status.machine) continue;
    if (machine.heard) {
      ++left;
    } else {
      unheard.push_back(machine.machine);
    }
  }
  const std::size_t majority = witnesses / 2 + 1;
  auto& lines = left < majority ? advice.obstacles : advice.notes;
  lines.push_back(
      fmt::format("Without it, {} of {} witnesses are heard; a starting agent needs {}.", left,
                  witnesses, majority));
  if (!unheard.empty()) {
    lines.push_back(
        fmt::format("Witnesses not heard: {}.", fmt::join(names.machines(unheard), ", ")));
  } else if (left < majority) {
    lines.emplace_back("A fleet needs three witnesses to spare one.");
  }
}

void count_machines(const Names& names, const Status& status, StopAdvice& advice) {
  constexpr std::size_t kMostNamed = 8;
  std::vector<MachineId> unheard;
  for (const MachineStatus& machine : status.machines) {
    if (!machine.heard && machine.machine != status.machine) unheard.push_back(machine.machine);
  }
  const std::size_t missed = unheard.size() + 1;
  const std::size_t left = status.machines.size() - missed;
  if (left >= missed && left >= kSetSize - 1) {
    if (left < kSetSize)
      advice.notes.emplace_back("A save takes three machines, so saves wait until it is back.");
    return;
  }
  unheard.resize(std::min(unheard.size(), kMostNamed));
  advice.obstacles.push_back(fmt::format(
      "Without it, {} of {} are heard: too few for a reliable answer. {}", left,
      counted(status.machines.size(), "machine"),
      unheard.empty() ? "A fleet needs three machines to spare one."
                      : fmt::format("Start one of {} first, or retire those that are off for good.",
                                    fmt::join(names.machines(unheard), ", "))));
}

void count_voters(const Status& status, StopAdvice& advice) {
  if (status.metric("witnesses_too_few") == 0) return;
  advice.obstacles.emplace_back(
      "Without it, too few witnesses could change the fleet record, which saves and sure fetches "
      "need. Start those that are down, mend any whose disk fails, or wait for any that has just "
      "booted.");
}

void count_copies(const Names& names, const Status& status, bool is_retired, StopAdvice& advice) {
  const std::size_t before = advice.obstacles.size();
  if (const std::uint64_t kept = status.metric("copies_kept"); is_retired && kept != 0) {
    advice.obstacles.push_back(fmt::format(
        "It is retired, and has {} of published state to hand on.", counted(kept, "version")));
  } else if (const std::uint64_t lacking = status.metric("copies_lacking"); lacking != 0) {
    advice.obstacles.push_back(
        fmt::format("It keeps the state of {} whose other copies are not all made and in reach.",
                    counted(lacking, "worker")));
  }
  if (status.metric("copies_awaited") != 0) {
    advice.obstacles.emplace_back(is_retired ? "The fleet record still counts on it."
                                             : "It is still catching up on published state.");
  }
  if (status.state_obstacle != StateObstacle::none) {
    advice.obstacles.push_back(fmt::format(
        "Repairs wait, since {}.", describe(names, status.state_obstacle, status.state_awaited)));
  } else if (advice.obstacles.size() != before) {
    advice.notes.emplace_back("Repairs are under way: ask again in a few seconds.");
  }
}

void mention_backlog(const Status& status, StopAdvice& advice) {
  std::uint64_t unread = 0;
  std::uint64_t sending = 0;
  for (const QueueStatus& queue : status.queues) {
    unread += queue.unread;
    sending += queue.send_buffer_bytes;
  }
  if (unread == 0 && sending == 0) return;
  advice.notes.push_back(fmt::format(
      "Its workers have {} and {} still to send. These survive a restart of the agent alone, but "
      "not of the machine.",
      counted(unread, "unread message"), rough_size(sending)));
}

// The status is a moment old, and the record may take any time to follow the file.
bool is_being_retired(const Names& names, MachineId id) {
  // It has been removed, and has joined again under another id.
  if (names.fleet().machine(id) == nullptr) return true;
  const MachineEntry& own = *names.fleet().machine(id);
  const std::optional<Fleet>& file = names.finder().hints();
  const MachineEntry* listed = file ? file->machine(own.name) : nullptr;
  std::error_code ignored;
  return own.retired || (listed != nullptr && listed->retired && listed->reuses == own.reuses) ||
         exists(names.agent().view.site().folder.leave_order(), ignored);
}

}  // namespace

StopAdvice advise_on_stopping(const Names& names, const Status& status) {
  StopAdvice advice;
  const bool is_retired =
      std::ranges::count(status.machines, status.machine, &MachineStatus::machine) == 0;
  if (status.state == AgentState::waiting && status.waiting_for.empty()) {
    advice.obstacles.emplace_back("Its agent has not finished starting.");
  } else if (status.state == AgentState::waiting) {
    advice.obstacles.push_back(fmt::format("Its agent has not finished starting: it waits for {}.",
                                           fmt::join(names.machines(status.waiting_for), ", ")));
  } else if (!status.coverage.reliable && !is_retired) {
    advice.obstacles.push_back(
        fmt::format("Its agent's view is not reliable: it hears {} of {}, as of {} ago.",
                    status.coverage.machines_heard, counted(status.coverage.machines, "machine"),
                    rough(status.coverage.agent_age)));
  }
  if (!is_retired) {
    count_witnesses(names, status, advice);
    count_machines(names, status, advice);
    count_voters(status, advice);
  }
  if (is_retired && status.metric("record_seated") != 0)
    advice.obstacles.emplace_back("It is retired, but is still a witness of the fleet record.");
  if (!is_retired && is_being_retired(names, status.machine))
    advice.obstacles.emplace_back(
        "Its agent has not yet taken up the file or the order that retires it.");
  if (status.state != AgentState::waiting) count_copies(names, status, is_retired, advice);
  mention_backlog(status, advice);
  return advice;
}

StopAdvice advise_on_stopping_now(Names names, Queries& agent) {
  using namespace std::chrono_literals;
  // The agent writes its status, and reviews its copies, several times a second.
  constexpr Duration kStatusLag = 300ms;
  constexpr Duration kLongestWait = 1s + 3 * kStatusLag;
  // A stopping agent serves on for its closing workers and its disk, for up to ten seconds.
  const Deadline stops_are_over = Clock::now() + 12s;
  for (Deadline began = Clock::now();; std::this_thread::sleep_for(20ms)) {
    const Deadline now = Clock::now();
    const Status status = agent.status();
    const auto is_going = [&](const MachineStatus& machine) {
      return machine.stopping && machine.machine != status.machine;
    };
    if (now < stops_are_over && std::ranges::any_of(status.machines, is_going)) began = now;
    const Duration waited = now - began;
    const Duration covered = waited - std::min(waited, status.coverage.agent_age);
    const auto is_settled = [&](const MachineStatus& machine) {
      return machine.unheard_for < covered - kStatusLag || machine.unheard_for > kLongestWait;
    };
    StopAdvice advice = advise_on_stopping(names, status);
    if (!advice.obstacles.empty()) return advice;
    if (waited >= kLongestWait || std::ranges::all_of(status.machines, is_settled)) break;
  }
  // Another machine's file may have retired it. Nothing takes a retirement back.
  names.reload();
  const MachineEntry* own = names.fleet().machine(agent.status().machine);
  const bool is_retired = own == nullptr || own->retired;
  const Confirmation confirmed =
      is_retired || !may_confirm(names) ? Confirmation() : confirm(names, deadline_after(5s));
  StopAdvice advice = advise_on_stopping(names, agent.status());
  if (!confirmed.doubt.empty() && !confirmed.lacks_only_room)
    advice.obstacles.push_back(fmt::format("It may be behind, since {}.", confirmed.doubt));
  if (!is_retired)
    advice.notes.emplace_back("It is not retired: the fleet counts on its return, with its disk.");
  return advice;
}

}  // namespace hearsay::cli
