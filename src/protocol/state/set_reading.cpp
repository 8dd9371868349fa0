#include "protocol/state/set_reading.hpp"

namespace hearsay {

void SetReading::note(const FleetRecord& record, MachineId machine, const Stock& stock) {
  using Standing = Stock::Standing;
  const bool is_member = record.includes(set_, machine);
  Sightings held;
  for (const Stock::Version& version : stock.versions.span()) {
    const Sighting sighting{version.stamp, version.length, machine};
    has_log_ |= version.is_head;
    held.add(sighting);
    known_.add(sighting);
    if (is_member) of_members_.add(sighting);
    if (version.is_available) available_.add(sighting);
    (version.lacks_pages ? damaged_ : undamaged_).add(sighting);
    if (version.outlives_earlier && version.is_available)
      outlived_below_ = std::max(outlived_below_, version.stamp.incarnation);
  }
  awaits_scan_ |= is_member && stock.standing == Standing::scanning;
  if (stock.standing < Standing::doubtful || std::erase(unheard_, machine) == 0) return;
  if (stock.standing == Standing::doubtful || !record.is_named(set_, machine, stock.life)) return;
  open_ += stock.standing == Standing::open ? 1 : 0;
  // What only one of them has was never saved, so it need not be had.
  if (!named_ || !available_.cover(*named_)) named_ = held;
}

void SetReading::note_silence(const FleetRecord& record, MachineId machine) {
  const RecordedMachine* entry = record.machines.find(machine);
  if (entry != nullptr && entry->written_off) std::erase(unheard_, machine);
}

}  // namespace hearsay
