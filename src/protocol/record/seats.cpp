#include "protocol/record/seats.hpp"

namespace hearsay::consensus {
namespace {

// Floors spread once a second. A new witness has them before the next old one goes.
constexpr Time kSettlingTime = 2 * kSecond;

// After a blackout five are all needed, and of seven one may stay away. In a large fleet one often
// does. Once seven sit, a fleet that shrinks a little keeps them.
std::size_t least_seats(const FleetRecord& record) {
  constexpr std::size_t kForLargeFleets = 7;
  const std::size_t large = record.witnesses.size() > kDefaultWitnesses ? 24 : 30;
  return record.level >= kLevel9 && record.machines_in_service >= large ? kForLargeFleets
                                                                        : kDefaultWitnesses;
}

}  // namespace

void Seats::watch() {
  const Time now = world_.now();
  // A pause of this agent, or a cut that leaves it alone, is nobody else's absence.
  const Time passed = std::min(now - std::exchange(watched_at_, now), kSecond);
  const bool is_in_touch = are_enough(record_, expected_voices(record_, world_));
  if (std::exchange(seated_, record_.seated) != record_.seated) seated_at_ = now;
  std::erase_if(absent_for_, [&](const auto& one) {
    return !is_in_touch || !record_.witnesses.contains(one.first) || world_.in_reach(one.first);
  });
  for (const MachineId id : record_.witnesses) {
    if (is_in_touch && !world_.in_reach(id)) absent_for_[id] += passed;
  }
}

bool Seats::is_gone(const RecordedMachine& witness) const {
  const auto found = absent_for_.find(witness.id);
  return witness.lacks_disk() ||
         (found != absent_for_.end() && found->second >= world_.tuning().witness_absence);
}

std::ptrdiff_t Seats::witnesses_in(const std::string& zone) const {
  return std::ranges::count_if(
      record_.witnesses, [&](MachineId id) { return record_.machines.find(id)->zone == zone; });
}

const RecordedMachine* Seats::best_candidate() const {
  const auto rank = [&](const RecordedMachine& machine) {
    return std::tuple(!machine.witness, machine.short_lived, witnesses_in(machine.zone));
  };
  const RecordedMachine* best = nullptr;
  for (const RecordedMachine& machine : record_.machines) {
    if (!machine.retired && !record_.witnesses.contains(machine.id) &&
        is_heard_named(machine, world_) && (best == nullptr || rank(machine) < rank(*best)))
      best = &machine;
  }
  return best;
}

std::vector<MachineId> Seats::worst_first() const {
  const auto rank = [&](MachineId id) {
    const RecordedMachine& witness = *record_.machines.find(id);
    return std::tuple(witness.retired, is_gone(witness), !witness.witness, witness.short_lived,
                      !is_heard_named(witness, world_), witnesses_in(witness.zone), id);
  };
  std::vector<MachineId> witnesses(record_.witnesses.begin(), record_.witnesses.end());
  std::ranges::sort(witnesses, std::greater(), rank);
  return witnesses;
}

// Whether the rest could decide the entry after.
bool Seats::can_spare(MachineId witness) const {
  const std::size_t rest = record_.witnesses.size() - 1;
  const auto named =
      static_cast<std::size_t>(std::ranges::count_if(record_.witnesses, [&](MachineId id) {
        return id != witness && is_heard_named(*record_.machines.find(id), world_);
      }));
  // Without a majority that can vote, no newcomer gets the era that it needs for a seat.
  if (record_.machines.find(witness)->written_off && 2 * named <= record_.witnesses.size() &&
      named == witnesses_left(record_))
    return true;
  return 2 * named > rest && named >= std::min(kSetSize, record_.machines_in_service);
}

std::optional<Sideline> Seats::absent_witness() const {
  if (record_.witnesses.size() % 2 != 0 ||
      (record_.sidelined && absent_for_.contains(*record_.sidelined)))
    return std::nullopt;
  for (const auto& [id, absence] : absent_for_) {
    if (absence >= kSecond) return Sideline{id};
  }
  return std::nullopt;
}

std::optional<ChangeWitness> Seats::next_change() const {
  const auto marked = std::ranges::count_if(
      record_.machines, [](const MachineEntry& one) { return one.witness && !one.retired; });
  const std::size_t wanted = std::max(least_seats(record_), static_cast<std::size_t>(marked));
  const RecordedMachine* candidate = best_candidate();
  if (candidate != nullptr && record_.witnesses.size() < wanted)
    return ChangeWitness{record_.seated, candidate->id, true};

  // The old one goes first, so that no majority comes to depend on a machine more.
  const auto is_better = [&](const RecordedMachine& worst) {
    if (is_gone(worst)) return true;
    if (absent_for_.size() > absent_for_.count(worst.id)) return false;
    if (candidate->witness != worst.witness) return candidate->witness;
    if (candidate->short_lived != worst.short_lived) return worst.short_lived;
    return witnesses_in(candidate->zone) + 1 < witnesses_in(worst.zone);
  };
  if (world_.now() - seated_at_ < kSettlingTime) return std::nullopt;
  for (const MachineId id : worst_first()) {
    const RecordedMachine& worst = *record_.machines.find(id);
    const bool should_go = worst.retired || record_.witnesses.size() > wanted ||
                           (candidate != nullptr && is_better(worst));
    if (should_go && can_spare(id)) return ChangeWitness{record_.seated, id, false};
    // One that is leaving may be needed until the dead are replaced.
    if (!worst.retired) break;
  }
  return std::nullopt;
}

}  // namespace hearsay::consensus
