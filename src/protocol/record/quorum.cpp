#include "protocol/record/quorum.hpp"

namespace hearsay::consensus {
namespace {

struct Count {
  std::size_t in_service = 0;
  std::size_t answered = 0;
  std::size_t named = 0;
  std::size_t named_in_play = 0;  // Not counting one that is sidelined.
  std::size_t empty = 0;
  bool is_any_file_ahead = false;
  bool is_any_written_off = false;
};

Count count_voices(const FleetRecord& record, const Voices& voices,
                   const MachineList& written_off) {
  Count count;
  for (const MachineId id : record.witnesses) {
    const RecordedMachine& witness = *record.machines.find(id);
    if (!witness.retired) ++count.in_service;
    if (const auto voice = voices.find(id); voice != voices.end()) {
      ++count.answered;
      count.is_any_file_ahead |= voice->second.is_file_ahead;
      if (record.is_named(id, voice->second.life)) {
        ++count.named;
        if (id != record.sidelined) ++count.named_in_play;
      }
      if (witness.disk != 0 && witness.disk != voice->second.disk) ++count.empty;
    } else if (witness.written_off || written_off.contains(id)) {
      ++count.answered;
      ++count.empty;
      count.is_any_written_off = true;
    }
  }
  return count;
}

bool is_heard_in_life(const RecordedMachine& machine, const Surroundings& world) {
  const std::optional<Identity> heard = world.in_reach(machine.id);
  return heard && machine.admitted != 0 && heard->epoch == machine.life.epoch &&
         heard->copy == machine.life.copy;
}

}  // namespace

bool are_enough(const FleetRecord& record, const Voices& voices, const MachineList& written_off,
                bool adds_machine) {
  const Count count = count_voices(record, voices, written_off);
  const std::size_t all = record.witnesses.size();
  const bool needs_three = adds_machine || record.machines_in_service > count.in_service;
  if (2 * count.named > all && (!needs_three || count.answered >= kSetSize)) return true;
  // Any two majorities of the rest share a named life, and a majority of all has one of those.
  if (record.sidelined && 2 * count.named_in_play == all && 2 * count.answered > all &&
      count.answered >= kSetSize)
    return true;
  // These share three disks with every majority.
  const std::size_t absent = all - count.answered;
  if (all / 2 + 1 >= absent + kSetSize && 2 * (absent + count.empty) <= all) return true;
  // Two of three machines decide alone, and may run on behind a cut while others take their names.
  // A write-off is the operator's word to go on with those that are left.
  const bool may_be_replaced =
      (count.is_any_file_ahead || record.machines_in_service <= count.in_service) &&
      !count.is_any_written_off;
  return count.answered == all && all != 0 &&
         (2 * count.empty <= all || (count.empty < std::min(kSetSize, all) && !may_be_replaced));
}

bool are_most_named(const FleetRecord& record, const Voices& voices) {
  return 2 * count_voices(record, voices, {}).named > record.witnesses.size();
}

const RecordedMachine* seat_claimant(const FleetRecord& record) {
  const auto found = std::ranges::find_if(record.machines, &RecordedMachine::may_claim_seat);
  return found != record.machines.end() ? &*found : nullptr;
}

bool is_backed(const FleetRecord& record, const Voices& promises, const MachineList& written_off,
               const RecordChange& change) {
  if (const auto* added = std::get_if<AddMachine>(&change)) {
    return are_enough(record, promises, written_off, true) &&
           (added->is_lost || seat_claimant(record) == nullptr);
  }
  const auto* seat = std::get_if<ChangeWitness>(&change);
  if (seat == nullptr || seat->sits || refusal_of(record, change)) return true;
  const std::size_t stay = record.machines.find(seat->machine)->written_off
                               ? witnesses_left(record)
                               : record.witnesses.size() - 1;
  return promises.size() - promises.count(seat->machine) >=
         std::min({kSetSize, record.machines_in_service, stay});
}

std::size_t witnesses_left(const FleetRecord& record) {
  return static_cast<std::size_t>(std::ranges::count_if(
      record.witnesses, [&](MachineId id) { return !record.machines.find(id)->written_off; }));
}

MachineList founders_for(const Surroundings& world) {
  MachineList founders;
  for (const MachineEntry& machine : world.file().machines) {
    if (machine.witness && !machine.retired) founders.insert(machine.id);
  }
  const MachineId first_witness = founders.empty() ? 0 : *founders.begin();
  for (const MachineEntry& machine : world.file().machines) {
    if (founders.size() < kSetSize && !machine.retired) founders.insert(machine.id);
  }
  // These may have run, and have a record, from before any of the witnesses was in the file.
  for (const MachineEntry& machine : world.file().machines) {
    if ((machine.retired || machine.id < first_witness) && world.may_keep_strays(machine))
      founders.insert(machine.id);
  }
  return founders;
}

MachineList electors_for(const Surroundings& world) {
  MachineList electors;
  for (const MachineEntry& machine : world.file().machines) {
    if (electors.size() < kSetSize && !machine.retired && world.file().may_be_upgraded)
      electors.insert(machine.id);
  }
  electors.merge(founders_for(world));
  return electors;
}

bool is_file_ahead(const FleetRecord& record, const Surroundings& world) {
  const std::span<const MachineId> listed = world.first_listed();
  const RecordedMachine* self = record.machines.find(world.self());
  if (listed.empty() || self == nullptr || self->joined) return false;
  const auto is_new = [&](MachineId id) { return record.machines.find(id) == nullptr; };
  const auto is_passed_over = [&](MachineId id) {
    const RecordedMachine& witness = *record.machines.find(id);
    return !witness.retired && !witness.joined && std::ranges::count(listed, id) == 0 &&
           (listed.size() < kSetSize || id < listed.back());
  };
  return std::ranges::any_of(listed, is_new) ||
         std::ranges::any_of(record.witnesses, is_passed_over);
}

bool is_heard_named(const RecordedMachine& machine, const Surroundings& world) {
  return !machine.lacks_disk() && is_heard_in_life(machine, world);
}

Voices expected_voices(const FleetRecord& record, const Surroundings& world) {
  Voices voices;
  for (const MachineId id : record.witnesses) {
    const RecordedMachine& witness = *record.machines.find(id);
    // Its disk may work again, and it takes an entry to say so.
    if (world.in_reach(id))
      voices[id] = {is_heard_in_life(witness, world) ? witness.life : MachineLife(), witness.disk};
  }
  return voices;
}

std::optional<MachineId> leader_of(const FleetRecord& record, const Surroundings& world,
                                   std::size_t passed) {
  std::vector<MachineId> named;
  std::optional<MachineId> doubtful;
  for (const MachineId id : record.witnesses) {
    if (is_heard_named(*record.machines.find(id), world)) named.push_back(id);
    if (!doubtful && world.in_reach(id)) doubtful = id;
  }
  return named.empty() ? doubtful : named[passed % named.size()];
}

}  // namespace hearsay::consensus
