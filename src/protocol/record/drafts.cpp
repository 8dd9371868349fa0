#include "protocol/record/drafts.hpp"

#include <xxhash.h>

namespace hearsay::consensus {
namespace {

Drafted::Stay stay_of(const WorkerEntry& worker) {
  const std::uint64_t numbers = worker.moves << 32 | worker.id;
  return {XXH3_64bits_withSeed(worker.name.data(), worker.name.size(), numbers)};
}

// Empty if the bytes are anything else.
FoundFleet founding_in(Bytes value) {
  std::optional<RecordEntry> entry = decode_entry(value);
  if (!entry) return {};
  for (Proposal& proposal : entry->proposals) {
    if (auto* founding = std::get_if<FoundFleet>(&proposal.change)) return std::move(*founding);
  }
  return {};
}

// The item with that id, which is added if there is none. Null if it has another name.
template <class Entry>
Entry* find_or_add(std::vector<Entry>& entries, const Entry& entry) {
  auto place = std::ranges::lower_bound(entries, entry.id, {}, &Entry::id);
  if (place == entries.end() || place->id != entry.id) place = entries.insert(place, entry);
  return place->name == entry.name ? &*place : nullptr;
}

}  // namespace

Drafts::Drafts(Surroundings& world, const FleetRecord& record, Pledge& pledge, RecordFile& file)
    : world_(world), record_(record), file_(file) {
  if (record.entry != 0) return;
  if (pledge.value.empty()) {
    RecordEntry entry{.number = 1};
    entry.proposals.push_back(
        {.change = FoundFleet{0, world.file().machines, world.file().workers}});
    pledge.entry = entry.number;
    pledge.value = encode(entry);
  }
  write_ = file.note_pledge();
  FoundFleet draft = founding_in(pledge.value);
  // Once a bid is accepted, its entry stands for the draft.
  for (const HeldWorker& held : draft.held)
    std::erase_if(draft.workers, [&](const WorkerEntry& one) { return one.id == held.id; });
  for (const WorkerEntry& worker : draft.workers) {
    if (!worker.retired) own_[worker.machine].stays.push_back(stay_of(worker));
  }
}

Drafted Drafts::drafted_on(MachineId machine) const {
  const auto found = own_.find(machine);
  return found != own_.end() ? found->second : Drafted();
}

void Drafts::on_open(LinkId link, MachineId machine) {
  if (record_.entry != 0) return;
  links_[link] = machine;
  if (is_synced_) world_.tell(link, drafted_on(machine));
}

void Drafts::on_drafted(LinkId link, Drafted drafted) {
  const auto drafter = links_.find(link);
  if (drafter == links_.end()) return;
  told_[drafter->second] = std::move(drafted);
  has_news_ = true;
}

bool Drafts::update() {
  if (record_.entry != 0) {
    own_.clear();
    told_.clear();
    links_.clear();
    return false;
  }
  if (!is_synced_ && file_.has_synced(write_)) {
    is_synced_ = has_news_ = true;
    told_[world_.self()] = drafted_on(world_.self());
    for (const auto& [link, machine] : links_) world_.tell(link, drafted_on(machine));
  }
  return std::exchange(has_news_, false);
}

bool Drafts::is_agreed(const WorkerEntry& worker) const {
  const Drafted::Stay stay = stay_of(worker);
  int lead = 0;
  for (const MachineEntry& machine : world_.file().machines) {
    if (!machine.witness) continue;
    const auto told = told_.find(machine.id);
    lead += told != told_.end() && std::ranges::count(told->second.stays, stay) != 0 ? 1 : -1;
  }
  return lead > 0;
}

void merge_drafts(FoundFleet& founding, const DraftCounts& drafts) {
  // Each is unpacked twice, since all of them at once would not fit the memory plan.
  for (const auto& [bytes, count] : drafts) {
    const FoundFleet draft = founding_in(bytes);
    for (MachineEntry machine : draft.machines) {
      machine.witness = false;  // It has not voted.
      find_or_add(founding.machines, machine);
    }
    for (const WorkerEntry& worker : draft.workers) {
      const auto home =
          std::ranges::lower_bound(founding.machines, worker.machine, {}, &MachineEntry::id);
      if (home == founding.machines.end() || home->retired) continue;
      WorkerEntry* listed = find_or_add(founding.workers, worker);
      if (listed != nullptr && worker.moves > listed->moves) *listed = later_of(*listed, worker);
    }
  }
  std::map<WorkerId, std::map<MachineId, std::size_t>> elsewhere;
  for (const auto& [bytes, count] : drafts) {
    for (const WorkerEntry& worker : founding_in(bytes).workers) {
      const auto listed =
          std::ranges::lower_bound(founding.workers, worker.id, {}, &WorkerEntry::id);
      if (listed != founding.workers.end() && listed->name == worker.name &&
          listed->machine != worker.machine)
        elsewhere[listed->id][worker.machine] += count;
    }
  }
  for (const auto& [id, counts] : elsewhere) {
    const auto most = std::ranges::max_element(counts, {}, [](auto& one) { return one.second; });
    founding.held.push_back({id, most->first});
  }
}

}  // namespace hearsay::consensus
