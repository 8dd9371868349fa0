#include "protocol/record/quorum.hpp"

namespace hearsay::consensus {
namespace {

struct Count {
  std::size_t answered = 0;
  std::size_t named = 0;
  std::size_t empty = 0;
};

Count count_voices(const FleetRecord& record, const Voices& voices,
                   const MachineList& written_off) {
  Count count;
  for (const MachineId id : record.witnesses) {
    const RecordedMachine& witness = *record.machines.find(id);
    if (const auto voice = voices.find(id); voice != voices.end()) {
      ++count.answered;
      if (record.is_named(id, voice->second.life)) ++count.named;
      if (witness.disk != 0 && witness.disk != voice->second.disk) ++count.empty;
    } else if (witness.written_off || written_off.contains(id)) {
      ++count.answered;
      ++count.empty;
    }
  }
  return count;
}

}  // namespace

bool are_enough(const FleetRecord& record, const Voices& voices, const MachineList& written_off,
                bool adds_machine) {
  const Count count = count_voices(record, voices, written_off);
  const std::size_t all = record.witnesses.size();
  const bool needs_three = adds_machine || record.machines_in_service > kSetSize;
  if (2 * count.named > all && (!needs_three || count.answered >= kSetSize)) return true;
  return count.answered == all && all != 0 &&
         (2 * count.empty <= all || count.empty < std::min(kSetSize, all));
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

bool is_heard_named(const RecordedMachine& machine, const Surroundings& world) {
  const std::optional<Identity> heard = world.in_reach(machine.id);
  return heard && machine.admitted != 0 && !machine.lacks_disk() &&
         heard->epoch == machine.life.epoch && heard->copy == machine.life.copy;
}

Voices expected_voices(const FleetRecord& record, const Surroundings& world) {
  Voices voices;
  for (const MachineId id : record.witnesses) {
    const RecordedMachine& witness = *record.machines.find(id);
    if (world.in_reach(id))
      voices[id] = {is_heard_named(witness, world) ? witness.life : MachineLife(), witness.disk};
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
