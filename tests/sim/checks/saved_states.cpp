// Promise 8: a version whose publisher was told that it has its copies is not lost.
#include <ranges>

#include "protocol/record/fleet_record.hpp"
#include "sim/checks/states.hpp"
#include "sim/world/agent_process.hpp"

namespace hearsay::sim {
namespace {

bool serves_in(const Fleet& fleet, const Computer& computer) {
  return computer.serving() && !fleet.machine(computer.machine())->retired;
}

}  // namespace

std::size_t States::disks_lost_since(Time instant) const {
  const auto lost = std::ranges::count_if(
      disks_lost_at_, [&](const auto& entry) { return entry.second >= instant; });
  return static_cast<std::size_t>(lost) + (safely_emptied_at_ >= instant ? 1 : 0);
}

bool States::must_survive(const Version& version) const {
  const std::size_t lost = disks_lost_since(version.published_at);
  // A machine that is retired from a fleet of three hands its copy on to the other two alone.
  const auto is_lost = [&](const Computer& one) {
    const auto loss = disks_lost_at_.find(one.index());
    return loss != disks_lost_at_.end() && loss->second >= version.published_at;
  };
  const auto has_left_it_to_the_lost = [&](const Computer& one) {
    // The record can retire it before its own file does.
    const Fleet& fleet = one.fleet.machine(one.machine())->retired ? one.fleet : one.in_force();
    const MachineEntry* self = fleet.machine(one.machine());
    if (is_lost(one) || self == nullptr || !self->retired) return false;
    const auto is_lost_member = [&](const Computer& other) {
      const MachineEntry* entry = fleet.machine(other.machine());
      return entry != nullptr && !entry->retired && is_lost(other);
    };
    const auto lost_members = std::ranges::count_if(site_.computers, is_lost_member) +
                              (safely_emptied_at_ >= version.published_at ? 1 : 0);
    return lost_members >= std::ranges::count(fleet.machines, false, &MachineEntry::retired);
  };
  return lost < version.copies &&
         (lost == 0 || std::ranges::none_of(site_.computers, has_left_it_to_the_lost));
}

void States::notice_fleet(const Computer& computer) {
  auto& history = copies_wanted_[computer.index()];
  if (computer.has_unread_fleet || history.contains(computer.fleet_read_at)) return;
  history[computer.fleet_read_at] = std::min(kSetSize, computer.in_force().machines_in_service());
}

// With every machine in reach, one bad disk among five or more must not stop saving.
void States::still_unsaved(const Lifetime& life, Stamp stamp, bool awaits_recovery) {
  constexpr Time kSaveDue = 3 * kSecond;
  const Time due = timeline_.now() - kSaveDue;
  Version& version = versions_[life.worker][stamp];
  if (awaits_recovery) version.excused_at = timeline_.now();
  if (std::max(version.published_at, version.excused_at) > due || health_.has_left(life) ||
      !health_.in_view(life, *life.computer, due) || !health_.joined_to_all(*life.computer, due)) {
    return;
  }
  const auto bad_disks = std::ranges::count_if(
      site_.computers, [&](const Computer& one) { return health_.disk(one).since() > due; });
  if (bad_disks > (site_.computers.size() >= 5 ? 1 : 0)) return;
  // Each must be admitted again, and a fleet need not bear the loss of more than two at once.
  if (std::ranges::count_if(replaced_at_, [&](const auto& one) { return one.second > due; }) > 2)
    return;
  violate("unsaved state", "{} published {} at {:.3f}, and it is not saved", life.label(), stamp,
          seconds(version.published_at));
}

void States::copied(const Lifetime& life, Stamp stamp) {
  Version& version = versions_[life.worker][stamp];
  version.copies = kSetSize;
  for (const auto& [read_at, wanted] :
       copies_wanted_[life.computer->index()] | std::views::reverse) {
    version.copies = std::min(version.copies, wanted);
    if (read_at < version.published_at) break;
  }
  version.saved_at = timeline_.now();
  // Reading the disks costs too much to do every time.
  if (health_.has_left(life) || !timeline_.random.one_in(4)) return;
  const std::size_t disks = count_synced(site_, life.worker, stamp);
  if (disks + disks_lost_since(version.published_at) < version.copies) {
    violate("unsynced state", "{} is told that {} is saved, but {} disks have it", life.label(),
            stamp, disks);
  }
}

void States::check_nothing_missed(const Computer& asker, const Fetch& fetch, const State& state) {
  const WorkerId subject = state.worker;
  const auto has_retired_it = [&](const Computer& one) {
    const WorkerEntry* entry = one.fleet.worker(subject);
    return entry != nullptr && entry->retired;
  };
  if (asker.fleet.worker(subject) == nullptr ||
      std::ranges::any_of(site_.computers, has_retired_it))
    return;
  for (const auto& [stamp, version] : versions_[subject]) {
    if (stamp <= std::max(state.stamp, state.newer) || version.saved_at >= fetch.began_at ||
        !must_survive(version)) {
      continue;
    }
    violate("missed state", "c{} is told that w{} is at {}, though {} was saved at {:.3f}",
            asker.index(), subject, state.stamp, stamp, seconds(version.saved_at));
  }
}

void States::blocks_harmed(const Computer& computer, const CopyFile::Image& blocks) {
  disk_lost(computer);
  for (const CopyFile::Block& block : blocks) {
    if (block) damage_[computer.index()].subjects.insert(subject_of(block));
  }
}

void States::notice_drops(const Computer& computer) {
  for (const WorkerId subject : drops_.after_step(computer)) {
    std::size_t wanted = kSetSize;
    for (const Computer& one : site_.computers) {
      const WorkerEntry* entry = one.fleet.worker(subject);
      wanted = entry != nullptr && entry->retired
                   ? 0
                   : std::min(wanted, one.fleet.machines_in_service());
    }
    const auto all = versions_[subject] | std::views::reverse;
    const auto last =
        std::ranges::find_if(all, [](const auto& one) { return one.second.copies != 0; });
    if (last == all.end()) continue;
    const std::size_t disks = count_synced(site_, subject, last->first);
    if (disks + disks_lost_since(last->second.published_at) < std::min(wanted, last->second.copies))
      violate("dropped state", "c{} leaves w{} at {} on {} disks", computer.index(), subject,
              last->first, disks);
  }
}

void States::notice_damage(const Computer& computer) {
  const std::uint64_t count = computer.agent()->metrics().copies_damaged;
  if (count == 0) return;
  Damage& damage = damage_[computer.index()];
  if (std::exchange(damage.found, count) != count) damage.found_at = timeline_.now();
}

std::size_t States::copies_just_found_damaged(WorkerId subject) const {
  return std::ranges::count_if(damage_ | std::views::values, [&](const Damage& damage) {
    return damage.subjects.contains(subject) && timeline_.now() - damage.found_at < kSecond;
  });
}

void States::take_snapshot(const Fleet& fleet, const std::function<void(const State&)>& check) {
  const auto asker =
      std::ranges::find_if(site_.computers, std::bind_front(serves_in, std::cref(fleet)));
  std::vector<WorkerId> subjects;
  for (const WorkerEntry& worker : fleet.workers) {
    if (!worker.retired) subjects.push_back(worker.id);
  }
  Fetch fetch{{*asker, subjects}, 0, timeline_.now()};
  const auto is_done = [&] {
    while (const auto state = fetch.process.poll()) {
      check_fetched(*asker, fetch, *state);
      check(*state);
    }
    return fetch.process.is_done();
  };
  if (!timeline_.run_until(is_done, kRecovery, 5 * kMillisecond))
    violate("no progress", "a snapshot on c{} does not end", asker->index());
}

void States::require_none_denied(const Fleet& fleet) {
  take_snapshot(fleet, [](const State& /*state*/) {});
}

// Damage shows only when a copy is read, which this snapshot may be the first to do. Only a copy
// that was really harmed may then be lacking, and it must be made again within a second.
void States::require_survivors(const Fleet& fleet, int repeats) {
  bool is_mending = false;
  const auto wanted = std::min<std::size_t>(
      kSetSize,
      std::ranges::count_if(site_.computers, std::bind_front(serves_in, std::cref(fleet))));
  take_snapshot(fleet, [&](const State& state) {
    if (state.out_of_reach) violate("lost state", "w{} is out of reach at peace", state.worker);
    if (state.stamp.known() && state.copies < wanted) {
      if (repeats == 0 || state.copies + copies_just_found_damaged(state.worker) < wanted)
        violate("copies", "w{} at {} has {} copies", state.worker, state.stamp, state.copies);
      is_mending = true;
    }
    for (const auto& [stamp, version] : versions_[state.worker]) {
      if (!must_survive(version)) continue;
      ++tally_.survivors;
      if (state.stamp >= stamp) continue;
      violate("lost state", "w{} is at {}, though {} had {} copies", state.worker, state.stamp,
              stamp, version.copies);
    }
  });
  if (!is_mending) return;
  timeline_.run_for(kSecond);
  require_survivors(fleet, repeats - 1);
}

}  // namespace hearsay::sim
