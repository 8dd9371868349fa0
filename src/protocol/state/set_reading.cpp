#include "protocol/state/set_reading.hpp"

namespace hearsay {

void SetReading::note(const FleetRecord& record, MachineId machine, const Stock& stock) {
  using Standing = Stock::Standing;
  const bool is_member = record.includes(set_, machine);
  Told told;
  for (const Stock::Version& version : stock.versions.span()) {
    const Sighting sighting{version.stamp, version.length, machine};
    has_log_ |= version.is_head;
    told.held.add(sighting);
    if (version.is_head) told.heads.add(sighting);
    if (version.is_available) told.available.add(sighting);
    known_.add(sighting);
    if (is_member) of_members_.add(sighting);
    if (version.is_available) available_.add(sighting);
    (version.lacks_pages ? damaged_ : undamaged_).add(sighting);
    if (version.has_synced) synced_.add(sighting);
    if (version.outlives_earlier) trimmed_in_ = std::max(trimmed_in_, version.stamp.incarnation);
  }
  told.is_named = stock.standing >= Standing::sealed && record.is_named(set_, machine, stock.life);
  if (!set_.is_scattered()) told_[machine] = told;
  awaits_scan_ |= is_member && stock.standing == Standing::scanning;
  if (stock.standing < Standing::doubtful || std::erase(unheard_, machine) == 0) return;
  if (stock.standing == Standing::doubtful || !record.is_named(set_, machine, stock.life)) return;
  open_ += stock.standing == Standing::open ? 1 : 0;
  // What only one of them has was never saved, so it need not be had.
  if (!named_ || !available_.cover(*named_)) named_ = told.held;
}

void SetReading::note_standing(const FleetRecord& record, MachineId machine, const Stock& stock) {
  if (stock.standing == Stock::Standing::open && record.is_named(set_, machine, stock.life))
    ++open_;
}

std::optional<MachineId> SetReading::lone_holder(Incarnation incarnation) const {
  const Sighting newest = known_.of(incarnation);
  bool is_head = false;
  bool is_needless = false;
  for (const auto& [machine, told] : told_) {
    if (machine == newest.machine) {
      is_head = told.heads.of(newest.stamp.incarnation).stamp.known();
    } else if (told.held.of(incarnation).stamp >= newest.stamp) {
      return std::nullopt;
    } else {
      is_needless |= told.is_named && told.available.cover(told.held);
    }
  }
  return is_head && is_needless ? std::optional(newest.machine) : std::nullopt;
}

bool SetReading::is_of_log(Incarnation incarnation) const {
  return std::ranges::any_of(
      told_, [&](const auto& one) { return one.second.heads.of(incarnation).stamp.known(); });
}

Sightings SetReading::available_without(MachineId machine) const {
  Sightings rest;
  for (const auto& [other, told] : told_) {
    for (const Sighting& one : told.available.span()) {
      if (other != machine) rest.add(one);
    }
  }
  return rest;
}

bool SetReading::is_outlived(Incarnation incarnation) const {
  return incarnation < trimmed_in_ || (synced_.count == kKeptIncarnations &&
                                       incarnation < synced_.span().back().stamp.incarnation);
}

// What is no longer the state must not hold the state up. But an older commit of the same
// incarnation would then pass for its last.
bool SetReading::can_leave_damage_behind() const {
  const auto can_be_left = [&](const Sighting& one) {
    const Incarnation incarnation = one.stamp.incarnation;
    const Stamp whole = available_.of(incarnation).stamp;
    return whole >= one.stamp || (incarnation < available_.of(0).stamp.incarnation &&
                                  (!whole.known() || is_outlived(incarnation)));
  };
  return unheard_.empty() && damaged_.count != 0 && available_.cover(undamaged_) &&
         std::ranges::all_of(damaged_.span(), can_be_left);
}

void SetReading::note_silence(const FleetRecord& record, MachineId machine) {
  const RecordedMachine* entry = record.machines.find(machine);
  if (entry != nullptr && entry->written_off) std::erase(unheard_, machine);
}

}  // namespace hearsay
