#include "protocol/record/spreading.hpp"

#include <fmt/format.h>

namespace hearsay::consensus {
namespace {

constexpr Time kSnapshotKeptFor = 3 * kSecond;
// A booting machine's first links are short-lived, and may close before they have brought a record.
constexpr Time kRecordAwaitedFor = 10 * kSecond;

constexpr std::uint64_t recoveries_before(EntryNumber entry) { return entry / kLineageSpan; }

// Lives only rise within one history, and a second history begins by admitting new ones.
bool forgets_a_life(const FleetRecord& record, const FleetRecord& later) {
  return later.lineage == record.lineage && later.entry > record.entry &&
         std::ranges::any_of(record.machines, [&](const RecordedMachine& machine) {
           const RecordedMachine* same = later.machines.find(machine.id);
           return same != nullptr && same->admitted != 0 && machine.admitted != 0 &&
                  same->life < machine.life;
         });
}

}  // namespace

bool Spreading::is_ahead(const Position& position) const {
  return position.entry > record_.entry &&
         (record_.entry == 0 || position.lineage == record_.lineage ||
          recoveries_before(position.entry) > recoveries_before(record_.entry));
}

// A recovery on either side ends it.
bool Spreading::is_rival(const Neighbour& neighbour) const {
  return record_.entry != 0 && neighbour.rival_of == record_.lineage &&
         recoveries_before(neighbour.position.entry) == recoveries_before(record_.entry);
}

bool Spreading::is_source(const Neighbour& neighbour) const {
  return is_ahead(neighbour.position) && !is_rival(neighbour);
}

bool Spreading::is_behind() const {
  return may_be_behind_ && std::ranges::any_of(neighbours_, [&](const auto& one) {
           return is_source(one.second) && one.second.first_told > record_.entry;
         });
}

bool Spreading::has_heard_of_record() const {
  return record_.entry == 0 && std::ranges::any_of(heard_of_record_at_, [&](const auto& one) {
           return world_.now() - one.second < kRecordAwaitedFor;
         });
}

bool Spreading::is_level_with(MachineId machine) const {
  const auto found = last_told_.find(machine);
  return found != last_told_.end() && found->second.mark == record_.mark;
}

std::size_t Spreading::rivals() const {
  return static_cast<std::size_t>(
      std::ranges::count_if(neighbours_, [&](const auto& one) { return is_rival(one.second); }));
}

void Spreading::note_rival(Neighbour& neighbour) {
  if (std::exchange(neighbour.rival_of, record_.lineage) == record_.lineage) return;
  const MachineEntry* entry = world_.file().machine(neighbour.machine);
  world_.warn(fmt::format(
      "machine {} has a fleet record with another history than this machine's, so neither can "
      "follow the other: run hearsay fleet recover where the right one is",
      entry != nullptr ? entry->name : std::to_string(neighbour.machine)));
}

void Spreading::tell_position(LinkId link) {
  if (record_.entry != 0) world_.tell(link, Position{record_.entry, record_.lineage, record_.mark});
}

void Spreading::on_open(LinkId link, MachineId machine) {
  neighbours_[link] = {machine};
  tell_position(link);
}

void Spreading::on_close(LinkId link) {
  neighbours_.erase(link);
  is_pulling_ &= link != source_;
}

bool Spreading::on_tidings(LinkId link, Tidings tidings) {
  return neighbours_.contains(link) &&
         std::visit([&](auto& one) { return this->on(link, one); }, tidings);
}

bool Spreading::on(LinkId link, const Position& position) {
  Neighbour& neighbour = neighbours_[link];
  neighbour.position = position;
  if (neighbour.first_told == 0) neighbour.first_told = position.entry;
  if (record_.entry == 0) heard_of_record_at_[neighbour.machine] = world_.now();
  if (record_.entry != 0 && record_.witnesses.size() < kSetSize)
    last_told_[neighbour.machine] = position;
  may_be_behind_ = true;
  return true;
}

// The first entry's leader may lose power before any disk has more of it than a vote.
bool Spreading::on(LinkId link, const Drafted& /*drafted*/) {
  heard_of_record_at_.erase(neighbours_[link].machine);
  return true;
}

bool Spreading::on(LinkId link, const Pull& pull) {
  const std::size_t most = world_.tuning().piece_bytes;
  if (history_.reaches_back_to(pull.after)) {
    world_.tell(link, history_.entries_after(pull.after, most));
    return true;
  }
  const bool goes_on = pull.snapshot == outgoing_.entry && pull.offset < outgoing_.bytes.size();
  if (!goes_on && !history_.reaches_back_to(outgoing_.entry))
    outgoing_ = {record_.entry, encode(record_)};
  outgoing_.used_at = world_.now();
  const std::uint64_t offset = goes_on ? pull.offset : 0;
  const Bytes rest = Bytes(outgoing_.bytes).subspan(offset);
  world_.tell(link, Part{outgoing_.entry, outgoing_.bytes.size(), offset,
                         blob_of(rest.first(std::min(most, rest.size())))});
  return true;
}

// Entries are good from any link, even one that was given up as too slow.
bool Spreading::on(LinkId link, Entries& piece) {
  is_pulling_ &= link != source_;
  arrival_.entries.clear();
  for (PackedEntry& packed : piece.entries) {
    std::optional<RecordEntry> entry = decode_entry(packed.bytes);
    if (!entry) return false;
    if (entry->number == record_.entry + 1 && entry->follows != record_.mark)
      note_rival(neighbours_[link]);
    arrival_.entries.emplace_back(std::move(*entry), std::move(packed.bytes));
  }
  return true;
}

bool Spreading::on(LinkId link, const Part& part) {
  if (part.offset + part.bytes.size() > part.size) return false;
  if (link != source_ || !std::exchange(is_pulling_, false)) return true;
  if (part.offset == 0) incoming_ = {part.snapshot};
  if (part.snapshot != incoming_.entry || part.offset != incoming_.bytes.size()) return true;
  incoming_.bytes.insert(incoming_.bytes.end(), part.bytes.begin(), part.bytes.end());
  if (incoming_.bytes.size() < part.size) return true;
  arrival_.record = decode_record(std::exchange(incoming_, {}).bytes);
  if (!arrival_.record) return false;
  if (forgets_a_life(record_, *arrival_.record)) {
    note_rival(neighbours_[link]);
    arrival_.record.reset();
  }
  return true;
}

// It stays with a source that answers, so a snapshot comes whole from one.
void Spreading::pull() {
  std::vector<LinkId> sources;
  for (auto& [link, neighbour] : neighbours_) {
    const Position& there = neighbour.position;
    if (record_.entry != 0 && there.entry != 0 &&
        recoveries_before(there.entry) == recoveries_before(record_.entry) &&
        (there.lineage != record_.lineage ||
         (there.entry == record_.entry && there.mark != record_.mark)))
      note_rival(neighbour);
    if (is_source(neighbour) && !(is_pulling_ && link == source_)) sources.push_back(link);
  }
  if (sources.empty()) {
    may_be_behind_ = is_pulling_;
    if (!is_pulling_) incoming_ = {};
    return;
  }
  if (std::ranges::count(sources, source_) == 0) {
    source_ = sources[world_.random() % sources.size()];
    incoming_ = {};
  }
  is_pulling_ = true;
  pulled_at_ = world_.now();
  world_.tell(source_, Pull{record_.entry, incoming_.entry, incoming_.bytes.size()});
}

void Spreading::update() {
  const Time now = world_.now();
  if (std::exchange(told_, record_.entry) != record_.entry) {
    for (const auto& [link, neighbour] : neighbours_) tell_position(link);
    may_be_behind_ = true;
    patience_ = kRetryGap / 2;
    heard_of_record_at_.clear();
    last_told_.clear();
  }
  if (outgoing_.entry != 0 && now - outgoing_.used_at > kSnapshotKeptFor) outgoing_ = {};
  if (!may_be_behind_ || (is_pulling_ && now - pulled_at_ < patience_)) return;
  // Every link may be that slow.
  if (is_pulling_) patience_ = std::min(2 * patience_, kSnapshotKeptFor);
  pull();
}

}  // namespace hearsay::consensus
