#include "cli/safe_to_stop.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <thread>

#include "cli/table.hpp"
#include "protocol/state/membership.hpp"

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
  if (are_enough_to_vouch(left, missed)) {
    if (left < kCopies)
      advice.notes.emplace_back("A save takes three machines, so saves wait until it is back.");
    return;
  }
  unheard.resize(std::min(unheard.size(), kMostNamed));
  advice.obstacles.push_back(fmt::format(
      "Without it, {} of {} are heard: too few for a sure fetch, or to save after a boot. {}", left,
      counted(status.machines.size(), "machine"),
      unheard.empty() ? "A fleet needs three machines to spare one."
                      : fmt::format("Start one of {} first, or retire those that are off for good.",
                                    fmt::join(names.machines(unheard), ", "))));
}

void explain_next_boot(const Status& status, StopAdvice& advice) {
  if (status.metric("next_boot_blocked") == 0) return;
  const auto away = std::ranges::count_if(status.machines, [&](const MachineStatus& one) {
    return !one.heard && one.machine != status.machine;
  });
  advice.obstacles.push_back(fmt::format(
      "Too few machines or witnesses could record its next boot, and it saves nothing until they "
      "have. Of the {} others, it does not hear {}, and hears {} with a failing disk.",
      status.machines.size() - 1, away, status.metric("peer_disks_failing")));
}

void count_copies(const Status& status, bool is_retired, StopAdvice& advice) {
  if (const std::uint64_t kept = status.metric("copies_kept"); is_retired && kept != 0) {
    advice.obstacles.push_back(fmt::format(
        "It is retired, and has {} of published state to hand on.", counted(kept, "version")));
  } else if (const std::uint64_t lacking = status.metric("copies_lacking"); lacking != 0) {
    advice.obstacles.push_back(fmt::format(
        "It keeps {} of published state whose other copies are not all made and in reach.",
        counted(lacking, "version")));
  }
  if (!is_retired && status.metric("pledges_awaited") != 0) {
    advice.obstacles.emplace_back(
        "Two or more machines are away, and it has not yet shown the rest that none of its "
        "published state depends on them, or one that is back is still catching up.");
  }
  if (status.metric("copies_awaited") == 0) return;
  advice.obstacles.emplace_back(
      is_retired ? "The others have yet to find that every version has its copies without it. That "
                   "takes this fleet file on all of them, and at most two that are down."
                 : "It is still catching up on published state. If that does not end, start the "
                   "machines that are down, or retire them and write them off.");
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

}  // namespace

StopAdvice advise_on_stopping(const Names& names, const Status& status) {
  StopAdvice advice;
  const bool is_retired =
      std::ranges::count(status.machines, status.machine, &MachineStatus::machine) == 0;
  if (status.state == AgentState::waiting) {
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
    explain_next_boot(status, advice);
  }
  if (is_retired && status.metric("record_seated") != 0)
    advice.obstacles.emplace_back("It is retired, but is still a witness of the fleet record.");
  // Even a retired machine may be one of the earlier witnesses that such a boot waits for.
  if (const std::uint64_t boots = status.metric("peer_boots_unrecorded"); boots != 0) {
    advice.obstacles.push_back(
        fmt::format("Too few have yet recorded the boot of {}, which may need this one.",
                    counted(boots, "other machine")));
  }
  if (!is_retired && names.fleet().machine(status.machine)->retired)
    advice.obstacles.emplace_back("Its agent has not yet taken up the file that retires it.");
  if (status.state != AgentState::waiting) count_copies(status, is_retired, advice);
  mention_backlog(status, advice);
  return advice;
}

StopAdvice advise_on_stopping_now(const Names& names, Queries& agent) {
  using namespace std::chrono_literals;
  // The agent writes its status, and reviews its copies, several times a second.
  constexpr Duration kStatusLag = 300ms;
  constexpr Duration kLongestWait = 1s + 3 * kStatusLag;
  const Deadline began = Clock::now();
  for (;; std::this_thread::sleep_for(20ms)) {
    const Duration waited = Clock::now() - began;
    const Status status = agent.status();
    const Duration covered = waited - std::min(waited, status.coverage.agent_age);
    const auto is_settled = [&](const MachineStatus& machine) {
      return machine.unheard_for < covered - kStatusLag || machine.unheard_for > kLongestWait;
    };
    StopAdvice advice = advise_on_stopping(names, status);
    if (!advice.obstacles.empty() || waited >= kLongestWait ||
        std::ranges::all_of(status.machines, is_settled))
      return advice;
  }
}

}  // namespace hearsay::cli
