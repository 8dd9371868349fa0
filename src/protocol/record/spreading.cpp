#include "protocol/record/spreading.hpp"

#include <fmt/format.h>

namespace hearsay::consensus {
namespace {

constexpr Time kSnapshotKeptFor = 3 * kSecond;
// A booting machine's first links are short-lived, and may close before they have brought a record.
constexpr Time kRecordAwaitedFor = 10 * kSecond;
// So are those to a rival, which is dialled again within this time.
constexpr Time kRivalKeptFor = 2 * kSecond;

constexpr std::uint64_t recoveries_before(EntryNumber entry) { return entry / kLineageSpan; }

// Recoveries of two foundings say nothing of which is the later.
bool succeeds(const Position& later, const Position& earlier) {
  return recoveries_before(later.entry) > recoveries_before(earlier.entry) &&
         (later.origin == earlier.origin ||
          std::ranges::count(later.overruled, earlier.origin) != 0);
}

// Whether no recovery stands between the two.
bool are_peers(const Position& one, const Position& other) {
  return !succeeds(one, other) && !succeeds(other, one);
}

}  // namespace

// Within one history lives only rise, and what no later entry has changed is the same in both.
bool is_another_branch(const FleetRecord& record, const FleetRecord& later) {
  const auto is_old = [&](EntryNumber entry) { return entry != 0 && entry <= record.entry; };
  const auto machine_differs = [&](const RecordedMachine& machine) {
    const RecordedMachine* own = record.machines.find(machine.id);
    if (own == nullptr) return is_old(machine.revision);
    return (is_old(machine.revision) && machine.revision != own->revision) ||
           (is_old(machine.admitted) && machine.life != own->life) ||
           (machine.admitted != 0 && own->admitted != 0 && machine.life < own->life);
  };
  const auto worker_differs = [&](const RecordedWorker& worker) {
    const RecordedWorker* own = record.workers.find(worker.id);
    if (own == nullptr) return is_old(worker.revision);
    return (is_old(worker.revision) && worker.revision != own->revision) ||
           (is_old(worker.set.term != 0 ? worker.set.term : worker.revision) &&
            worker.set != own->set);
  };
  return later.lineage == record.lineage && later.entry > record.entry &&
         (later.branch().is_rival_of(record.branch()) ||
          std::ranges::any_of(later.machines, machine_differs) ||
          std::ranges::any_of(later.workers, worker_differs));
}

bool outranks(const Position& position, const FleetRecord& record) {
  return position.entry > record.entry &&
         (record.entry == 0 || position.lineage == record.lineage ||
          succeeds(position, position_of(record)));
}

// A recovery on either side ends it.
bool Spreading::is_rival(const Neighbour& neighbour) const {
  return record_.entry != 0 && neighbour.rival_of == record_.lineage &&
         are_peers(neighbour.position, position_of(record_));
}

bool Spreading::is_source(const Neighbour& neighbour) const {
  return outranks(neighbour.position, record_) && !is_rival(neighbour);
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

void Spreading::ask_if_level(const MachineList& machines) {
  if (world_.now() - level_asked_at_ < kRetryGap) return;
  for (const MachineId machine : machines) {
    const auto is_its = [&](const auto& one) { return one.second.machine == machine; };
    if (!world_.in_reach(machine) || std::ranges::any_of(neighbours_, is_its)) continue;
    if (!level_query_) level_query_ = Query{world_.random()};
    level_asked_at_ = world_.now();
    world_.send(machine, *level_query_);
  }
}

void Spreading::on_reply(MachineId machine, const Reply& reply) {
  if (level_query_ && reply.nonce == level_query_->nonce && reply.mark == record_.mark)
    last_told_[machine] = position_of(record_);
}

std::size_t Spreading::rivals() const {
  MachineList machines;
  for (const auto& [link, neighbour] : neighbours_) {
    if (is_rival(neighbour)) machines.insert(neighbour.machine);
  }
  for (const auto& [machine, parted] : parted_rivals_) {
    if (world_.now() - parted.at < kRivalKeptFor && is_rival(parted.neighbour))
      machines.insert(machine);
  }
  return machines.size();
}

void Spreading::note_rival(Neighbour& neighbour) {
  if (const Position& there = neighbour.position;
      there.origin != record_.origin && rivals_met_.size() < kMostAncestors)
    rivals_met_[there.origin] = std::max(rivals_met_[there.origin], there.entry);
  if (std::exchange(neighbour.rival_of, record_.lineage) == record_.lineage) return;
  const MachineEntry* entry = world_.file().machine(neighbour.machine);
  world_.warn(fmt::format(
      "machine {} has a fleet record with another history than this machine's, so neither can "
      "follow the other: run hearsay fleet recover where the right one is",
      entry != nullptr ? entry->name : std::to_string(neighbour.machine)));
}

void Spreading::tell_position(LinkId link) {
  if (record_.entry != 0) world_.tell(link, position_of(record_));
}

void Spreading::on_open(LinkId link, MachineId machine) {
  neighbours_[link] = {machine};
  tell_position(link);
}

void Spreading::on_close(LinkId link) {
  if (const auto closed = neighbours_.extract(link); closed && is_rival(closed.mapped()))
    parted_rivals_[closed.mapped().machine] = {closed.mapped(), world_.now()};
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
  if (is_another_branch(record_, *arrival_.record)) {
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
    if (record_.entry != 0 && there.entry != 0 && are_peers(there, position_of(record_)) &&
        (there.lineage != record_.lineage || there.branch().is_rival_of(record_.branch()) ||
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
  if (recoveries_before(told_) != recoveries_before(record_.entry)) rivals_met_.clear();
  if (std::exchange(told_, record_.entry) != record_.entry) {
    for (const auto& [link, neighbour] : neighbours_) tell_position(link);
    may_be_behind_ = true;
    patience_ = kRetryGap / 2;
    heard_of_record_at_.clear();
    last_told_.clear();
    // One that had this record first will not tell of it again.
    for (const auto& [link, neighbour] : neighbours_) {
      if (record_.witnesses.size() < kSetSize) last_told_[neighbour.machine] = neighbour.position;
    }
  }
  if (outgoing_.entry != 0 && now - outgoing_.used_at > kSnapshotKeptFor) outgoing_ = {};
  if (!may_be_behind_ || (is_pulling_ && now - pulled_at_ < patience_)) return;
  // Every link may be that slow.
  if (is_pulling_) patience_ = std::min(2 * patience_, kSnapshotKeptFor);
  pull();
}

}  // namespace hearsay::consensus
