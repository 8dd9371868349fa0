#include "protocol/record/lost_changes.hpp"

#include <ranges>

namespace hearsay::consensus {
namespace {

// The record's lineage that has numbers like that one, if it is known.
std::optional<Ancestor> lineage_around(const FleetRecord& record, EntryNumber entry) {
  const auto has_it = [&](EntryNumber last) { return last / kLineageSpan == entry / kLineageSpan; };
  if (has_it(record.entry)) return Ancestor{record.lineage, record.entry};
  const auto found = std::ranges::find_if(record.ancestors, has_it, &Ancestor::last);
  return found != record.ancestors.end() ? std::optional(*found) : std::nullopt;
}

// The last lineage that two records have both been in, by the last entry that each has of it.
struct Fork {
  EntryNumber one = 0;
  EntryNumber other = 0;
};

std::optional<Fork> fork_of(const FleetRecord& one, const FleetRecord& other) {
  const auto shared = [&](const Ancestor& own) -> std::optional<Fork> {
    const std::optional<Ancestor> same = lineage_around(other, own.last);
    if (!same || same->lineage != own.lineage) return std::nullopt;
    return Fork{own.last, same->last};
  };
  std::optional<Fork> fork = shared({one.lineage, one.entry});
  for (auto next = one.ancestors.rbegin(); !fork && next != one.ancestors.rend(); ++next)
    fork = shared(*next);
  return fork;
}

// What one record shows of the machines and workers of another.
class Evidence {
 public:
  Evidence(const FleetRecord& record, const FleetRecord& other) : record_(record), other_(other) {
    for (const RecordedWorker& worker : record.workers) {
      const RecordedWorker* same = other.workers.find(worker.id);
      if (same == nullptr || same->owner != worker.owner) moved_ids_[worker.owner] = worker.id;
    }
  }

  // The same worker, under whatever id.
  [[nodiscard]] const RecordedWorker* find(const RecordedWorker& worker) const {
    const auto moved = moved_ids_.find(worker.owner);
    const RecordedWorker* same =
        record_.workers.find(moved != moved_ids_.end() ? moved->second : worker.id);
    return same != nullptr && same->owner == worker.owner ? same : nullptr;
  }

  // An id's later owner shows that only if it was given the id after this one.
  [[nodiscard]] bool shows_end_of(const RecordedWorker& worker) const {
    if (const RecordedWorker* same = find(worker)) return same->retired;
    // It may have been restored from a record that was further behind.
    if (worker.is_restored && worker.joined && worker.born != 0 && !lacks(worker.born)) return true;
    const RecordedWorker* heir = record_.workers.find(worker.id);
    return worker.joined && heir != nullptr && !lacks(worker.added) &&
           (heir->reuses > worker.reuses ||
            (heir->reuses == worker.reuses && heir->owner == kAnyOwner));
  }
  [[nodiscard]] bool shows_end_of(const RecordedMachine& machine) const {
    const RecordedMachine* heir = record_.machines.find(machine.id);
    return machine.joined && heir != nullptr && !lacks(machine.revision) &&
           heir->reuses > machine.reuses;
  }

  // Whether that entry of the other's history is surely not in this one's.
  [[nodiscard]] bool lacks(EntryNumber entry) const {
    if (record_.origin != other_.origin || entry > record_.entry) return true;
    const std::optional<Ancestor> own = lineage_around(record_, entry);
    const std::optional<Ancestor> others = lineage_around(other_, entry);
    return own && others && (own->lineage != others->lineage || entry > own->last);
  }

  // Whether that worker of this record may have saved in a lineage that the other has not been in.
  // Two recoveries from one backup have the same count, so the other's own count says nothing.
  [[nodiscard]] bool has_saved_since(const RecordedWorker& worker) const {
    return worker.written_after > short_count_of_recoveries(fork_ ? fork_->other : other_.entry);
  }

 private:
  const FleetRecord& record_;
  const FleetRecord& other_;
  std::optional<Fork> fork_ = fork_of(record_, other_);
  std::map<Owner, WorkerId> moved_ids_;  // Of those that the other lacks, or has elsewhere.
};

// Whether it may have moved in an entry that `recovered` lacks.
bool has_lost_stay(const RecordedWorker& worker, const Evidence& recovered) {
  return worker.moves > worker.first_moves && recovered.lacks(worker.revision);
}

bool is_overtaken(const RecordedWorker& worker, const Evidence& recovered) {
  const RecordedWorker* kept = recovered.find(worker);
  return kept != nullptr && recovered.has_saved_since(*kept) && has_lost_stay(worker, recovered);
}

class Salvage {
 public:
  Salvage(const FleetRecord& old, const FleetRecord& recovered)
      : old_(old), recovered_(recovered) {}

  LostChanges work_out() && {
    for (const RecordedMachine& machine : old_.machines) restore(machine);
    std::ranges::move(displaced_, std::back_inserter(lost_.changes));
    for (const RecordedWorker& worker : old_.workers) {
      const RecordedWorker* kept = now_.find(worker);
      if (kept == nullptr) {
        restore(worker);
      } else if (!kept->retired) {
        restore_stay(worker, *kept);
      }
    }
    return std::move(lost_);
  }

 private:
  void restore(const RecordedMachine& machine) {
    const bool may_keep_copies =
        !machine.retired || (!machine.written_off && old_.is_in_any_set(machine.id));
    const RecordedMachine* kept = recovered_.machines.find(machine.name);
    const bool is_displaced = kept != nullptr || recovered_.machines.find(machine.id) != nullptr;
    if ((kept != nullptr && !(kept->removed && kept->reuses < machine.reuses)) ||
        now_.shows_end_of(machine) || (is_displaced && !may_keep_copies))
      return;
    (is_displaced ? displaced_ : lost_.changes)
        .emplace_back(AddMachine{machine.as_listed(), is_displaced, may_keep_copies});
    arriving_[machine.id] = is_displaced;
  }

  // Its machine is about to get an id that is not yet known.
  [[nodiscard]] bool must_wait(const RecordedWorker& worker) const {
    const auto home = arriving_.find(worker.machine);
    return home != arriving_.end() && home->second;
  }

  // Null if its machine is gone.
  [[nodiscard]] const RecordedMachine* home_of(const RecordedWorker& worker) const {
    const RecordedMachine* home = old_.machines.find(worker.machine);
    return arriving_.contains(home->id) ? home : recovered_.machines.find(home->name);
  }

  // Its stamps must stay below those of every start from now on, also if it had retired.
  void restore_stay(const RecordedWorker& worker, const RecordedWorker& kept) {
    if (must_wait(worker) || kept.moves >= worker.next_moves()) return;
    const RecordedMachine* home = worker.retired ? nullptr : home_of(worker);
    if (home != nullptr && home->id == kept.machine && worker.moves == kept.moves) {
      if (worker.last_era > kept.last_era)
        lost_.changes.emplace_back(ExtendStay{kept.id, kept.moves, worker.last_era});
      return;
    }
    const bool moves_again = home != nullptr && !home->retired && worker.moves > kept.moves &&
                             !is_overtaken(worker, now_);
    EditWorker edit{kept.revision, kept.as_listed()};
    edit.worker.moves = moves_again ? worker.moves : worker.next_moves();
    if (moves_again) edit.worker.machine = home->id;
    lost_.changes.emplace_back(std::move(edit));
  }

  // Whether the fleet had retired it, and it has saved nothing since the recovery.
  [[nodiscard]] bool is_undead(const RecordedWorker& worker) const {
    return worker.joined && worker.set.size == 0 && !now_.has_saved_since(worker) &&
           old_.origin == recovered_.origin && then_.shows_end_of(worker);
  }

  // Whether it is an earlier owner of the lost worker's name, or only stands in for that worker, as
  // when a supervisor has started it again.
  [[nodiscard]] bool gives_way(const RecordedWorker& namesake, const RecordedWorker& lost) const {
    if (!namesake.joined) return false;
    if (namesake.retired || is_undead(namesake)) return true;
    return old_.origin == recovered_.origin && !namesake.has_had_set &&
           (!namesake.is_restored || namesake.born / kLineageSpan > lost.born / kLineageSpan);
  }

  void retire(const RecordedWorker& worker) {
    if (!worker.retired && retiring_.insert(worker.id).second)
      lost_.changes.emplace_back(RetireWorker{worker.id, worker.revision, worker.set.term});
  }

  [[nodiscard]] bool is_unused(WorkerId id) const {
    return recovered_.workers.find(id) == nullptr &&
           !std::ranges::binary_search(recovered_.ownerless_ids, id);
  }

  // In a reused column, its stamps could pass for those of an earlier owner.
  void choose_id(const RecordedWorker& worker, WorkerEntry& entry) {
    const RecordedWorker* other = recovered_.workers.find(worker.id);
    if (other == nullptr) return;
    if (other->joined && other->reuses < worker.reuses &&
        other->next_moves() <= worker.first_moves && (other->retired || is_undead(*other)))
      return retire(*other);
    while (!is_unused(fresh_id_) || old_.workers.find(fresh_id_) != nullptr) ++fresh_id_;
    entry.id = fresh_id_++;
    entry.reuses = 0;
  }

  void choose_home(const RecordedWorker& worker, WorkerEntry& entry) const {
    const RecordedMachine* home = home_of(worker);
    if (home == nullptr || (home->retired && !worker.retired && !may_outlast(worker, *home))) {
      home = &*std::ranges::min_element(recovered_.machines, {}, [](const RecordedMachine& one) {
        return std::pair(one.retired, one.workers);
      });
      entry.moves = worker.next_moves();
    }
    entry.machine = home->id;
  }

  void restore(const RecordedWorker& worker) {
    if (worker.name.empty() || must_wait(worker) || now_.shows_end_of(worker)) return;
    const RecordedWorker* namesake = recovered_.workers.find(worker.name);
    // Of a retired one, only a file's name and an id that is still free are worth keeping.
    if (worker.retired && (namesake != nullptr || (worker.joined && !is_unused(worker.id)))) return;
    if (namesake != nullptr) {
      if (!gives_way(*namesake, worker)) return lost_.ousted.push_back(worker.name);
      retire(*namesake);
    }
    AddWorker addition{.worker = worker.as_listed(),
                       .owner = worker.owner,
                       .born = worker.born,
                       .has_had_set = worker.has_had_set};
    choose_id(worker, addition.worker);
    choose_home(worker, addition.worker);
    lost_.changes.emplace_back(std::move(addition));
  }

  const FleetRecord& old_;
  const FleetRecord& recovered_;
  Evidence then_{old_, recovered_};
  Evidence now_{recovered_, old_};
  LostChanges lost_;
  std::vector<RecordChange>
      displaced_;                       // These machines come last, or they could take others' ids.
  std::map<MachineId, bool> arriving_;  // By their old ids: whether they are displaced.
  std::set<WorkerId> retiring_;
  WorkerId fresh_id_ = 0;
};

}  // namespace

LostChanges lost_changes(const FleetRecord& old, const FleetRecord& recovered) {
  // Whatever a later record of its history lacked had retired by then.
  const auto is_absorbed = [&](const Ancestor& one) {
    return one.lineage == old.lineage && one.last < old.entry && old.entry < one.absorbed;
  };
  if (recovered.machines.size() == 0 || std::ranges::any_of(recovered.ancestors, is_absorbed))
    return {};
  return Salvage(old, recovered).work_out();
}

std::vector<RecordChange> sets_to_reread(const FleetRecord& old, const FleetRecord& recovered,
                                         MachineId self) {
  std::vector<RecordChange> changes;
  const RecordedMachine* now = recovered.machines.find(self);
  const RecordedMachine* then = now != nullptr ? old.machines.find(now->name) : nullptr;
  if (then == nullptr || old.origin != recovered.origin) return changes;
  const Evidence evidence(recovered, old);
  for (const RecordedWorker& worker : old.workers) {
    const RecordedWorker* kept =
        old.includes(worker.set, then->id) ? evidence.find(worker) : nullptr;
    if (kept == nullptr || evidence.has_saved_since(*kept)) continue;
    if (const RereadSet change{kept->id, kept->set.term, self}; !refusal_of(recovered, change))
      changes.emplace_back(change);
  }
  return changes;
}

bool has_lost_stays(const FleetRecord& old, const FleetRecord& recovered) {
  const Evidence evidence(recovered, old);
  return std::ranges::any_of(
      old.workers, [&](const RecordedWorker& worker) { return has_lost_stay(worker, evidence); });
}

std::vector<LostStays> overtaken_stays(const FleetRecord& old, const FleetRecord& recovered) {
  std::vector<LostStays> all;
  if (old.origin != recovered.origin) return all;
  const Evidence evidence(recovered, old);
  for (const RecordedWorker& worker : old.workers) {
    if (!is_overtaken(worker, evidence)) continue;
    all.push_back({evidence.find(worker)->id, first_incarnation_of(worker.first_moves + 1),
                   first_incarnation_of(worker.next_moves())});
  }
  return all;
}

// Once it has been edited, nothing shows in which stay it last saved.
bool could_outrank(Moves old_moves, const RecordedWorker& worker) {
  return old_moves > (worker.revision == worker.added ? worker.moves : worker.first_moves);
}

bool is_beyond(Incarnation incarnation, const RecordedWorker& worker) {
  return incarnation >= first_incarnation_of(worker.next_moves());
}

bool could_outrank_a_save(Incarnation incarnation, const RecordedWorker& worker) {
  return is_beyond(incarnation, worker) || could_outrank(least_moves_of(incarnation), worker);
}

const RecordedWorker* find_outranked(const FleetRecord& old, const FleetRecord& later) {
  if (old.entry == 0 || old.origin == later.origin) return nullptr;
  const Evidence evidence(later, old);
  for (const RecordedWorker& worker : old.workers) {
    const RecordedWorker* same = evidence.find(worker);
    // Sets prove nothing: a recovery can lack one, and an unsaved version needs none.
    if (same == nullptr || same->retired) continue;
    if (could_outrank(worker.moves, *same)) return same;
  }
  return nullptr;
}

const RecordedWorker* find_contested(const FleetRecord& old, const FleetRecord& later) {
  const std::optional<Fork> fork = fork_of(old, later);
  if (old.entry == 0 || old.lineage == later.lineage || !fork) return nullptr;
  const EntryNumber both = std::min(fork->one, fork->other);
  const std::optional<Seam> last = last_seam_by(later.seams, both);
  if (last && last == last_seam_by(old.seams, both)) return nullptr;
  // They agree up to their last common seam at least.
  const auto common = std::ranges::find_first_of(old.seams | std::views::reverse, later.seams);
  const EntryNumber agreed = common != old.seams.rend() ? common->entry : 0;
  const Evidence then(old, later);
  const Evidence now(later, old);
  for (const RecordedWorker& worker : later.workers) {
    if (worker.retired || !worker.has_had_set || now.has_saved_since(worker)) continue;
    const RecordedWorker* same = then.find(worker);
    if (then.shows_end_of(worker)) return &worker;
    if (same == nullptr || same->moves == same->first_moves || same->revision <= agreed) continue;
    const bool is_same_stay = same->revision == worker.revision && same->moves == worker.moves &&
                              same->machine == worker.machine;
    if (!is_same_stay) return &worker;
  }
  return nullptr;
}

bool has_gone_back(const FleetRecord& old, const FleetRecord& later) {
  const auto is_lost = [&](const MachineEntry& machine) {
    return later.machines.find(machine.id) == nullptr;
  };
  const auto has_fallen = [&](const WorkerEntry& worker) {
    const WorkerEntry* kept = later.workers.find(worker.id);
    return kept == nullptr || kept->moves < worker.moves;
  };
  return old.entry != 0 &&
         (old.lineage != later.lineage || std::ranges::any_of(old.machines, is_lost) ||
          std::ranges::any_of(old.workers, has_fallen));
}

}  // namespace hearsay::consensus
