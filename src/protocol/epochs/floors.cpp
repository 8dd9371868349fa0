#include "protocol/epochs/floors.hpp"

#include <xxhash.h>

#include "base/error.hpp"
#include "protocol/common/context.hpp"
#include "protocol/epochs/numbers.hpp"

namespace hearsay {
namespace {

constexpr std::uint64_t kFloorsMagic = 0x524f'4c46'5953'5248;  // "HRSYFLOR"
// It has the layout of 2. Releases that would pass over the fleet record refuse the folder by it.
constexpr std::uint32_t kFloorsFormat = 3;

void put_floor(Buffer& out, std::size_t machine, Floor floor) {
  if (floor.era == 0 && floor.copy == 0) return;
  out.varint(machine);
  out.varint(floor.era);
  out.fixed(floor.copy);
}

std::pair<MachineId, Floor> take_floor(Reader& in) {
  return {take_machine(in), {in.below(kEraLimit), in.fixed<std::uint64_t>()}};
}

// Takes the magic number and the checksum.
bool take_whole_head(Reader& in) {
  const auto magic = in.fixed<std::uint64_t>();
  const auto checksum = in.fixed<std::uint64_t>();
  return magic == kFloorsMagic && checksum == XXH3_64bits(in.rest().data(), in.rest().size());
}

constexpr std::uint64_t end_of(Floor floor) { return (floor.era + 1) << kEraShift; }

}  // namespace

bool Floors::raise(MachineId machine, Floor floor) {
  const Floor old = of(machine);
  const bool contested = floor.era == old.era && old.copy != 0 && floor.copy != old.copy;
  if (floor.era <= old.era && !contested) return false;
  entry_for(floors_, machine) = {floor.era, contested ? 0 : floor.copy};
  entry_for(changed_in_, machine) = ++version_;
  if (contested || floor.copy != old.copy) version_of_boots_ = version_;
  return true;
}

bool Floors::note_run(MachineId machine, std::uint64_t epoch) {
  if (epoch <= last_run(machine) || epoch >= end_of(of(machine))) return false;
  entry_for(runs_, machine) = epoch;
  version_of_boots_ = entry_for(changed_in_, machine) = ++version_;
  return true;
}

void Floors::propose(MachineId self, Floor floor) {
  raise(self, floor);
  proposer_ = self;
  proposal_ = floor;
}

void Floors::put(Buffer& out, std::uint64_t since,
                 const std::function<bool(MachineId)>& is_wanted) const {
  for (std::size_t index = 0; index < floors_.size(); ++index) {
    const auto machine = static_cast<MachineId>(index);
    if (floors_[index].era == 0 || changed_in_[index] <= since || !is_wanted(machine)) continue;
    put_floor(out, machine, floors_[index]);
    out.varint(last_run(machine) == 0 ? 0 : end_of(floors_[index]) - last_run(machine));
  }
}

bool Floors::merge(Reader& in) {
  bool rose = false;
  while (!in.empty()) {
    const auto [machine, floor] = take_floor(in);
    const std::uint64_t run_below = in.below(end_of(floor));
    if (!in.ok()) break;
    rose |= raise(machine, floor);
    rose |= run_below != 0 && note_run(machine, end_of(floor) - run_below);
  }
  return rose;
}

// | magic | checksum of the rest | format | fleet id | retired | floors, runs | proposal |
void Floors::save(Buffer& out, std::uint64_t fleet_id) const {
  out.fixed(kFloorsMagic);
  out.fixed(std::uint64_t{0});
  out.fixed(kFloorsFormat);
  out.fixed(fleet_id);
  put_machines(out, accounted_for_);
  // An entry with era 0 is no floor, and releases before 0.4 pass over it. It has twice an epoch.
  for (std::size_t machine = 0; machine < floors_.size(); ++machine) {
    put_floor(out, machine, floors_[machine]);
    put_floor(out, machine, {0, 2 * last_run(static_cast<MachineId>(machine))});
  }
  put_floor(out, proposer_, proposal_);
  out.patch(8, std::uint64_t{XXH3_64bits(out.data() + 16, out.size() - 16)});
}

std::optional<Floors::Head> Floors::head_of(Bytes record) {
  Reader in(record);
  if (!take_whole_head(in)) return std::nullopt;
  const Head head{in.fixed<std::uint32_t>(), in.fixed<std::uint64_t>()};
  return head.format <= kFloorsFormat ? std::optional(head) : std::nullopt;
}

Result<> Floors::load(Bytes record, const Fleet& fleet) {
  if (record.empty()) return {};
  Reader in(record);
  if (!take_whole_head(in)) return fail(Errc::io, "the incarnation record is damaged");
  const auto format = in.fixed<std::uint32_t>();
  if (format == 0 || format > kFloorsFormat) {
    return fail(Errc::incompatible, "the incarnation record has format " + std::to_string(format) +
                                        ", and this version reads up to " +
                                        std::to_string(kFloorsFormat));
  }
  if (in.fixed<std::uint64_t>() != fleet.id) {
    return fail(Errc::io, "the incarnation record belongs to another fleet");
  }
  if (format != 1) account_for(take_machines(in));
  while (!in.empty()) {
    const auto [machine, floor] = take_floor(in);
    if (!in.ok()) break;
    if (floor.era == 0) {
      // Only 0.4 wrote odd ones, about what the fleet record now has.
      if (floor.copy % 2 == 0) note_run(machine, floor.copy / 2);
    } else if (of(machine).era != 0) {
      // The proposal is the one entry for a machine that has had one already.
      propose(machine, floor);
    } else {
      raise(machine, floor);
    }
  }
  return {};
}

}  // namespace hearsay
