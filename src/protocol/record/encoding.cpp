#include "protocol/record/encoding.hpp"

#include "ipc/view.hpp"
#include "protocol/epochs/numbers.hpp"
#include "protocol/record/first_format.hpp"

namespace hearsay::consensus {

// Of all but entries, only the newest is written.
void any_format(auto& io) {
  std::uint32_t format = kRecordFormat;
  io.format(format);
}

// ---- The record.

void fields(auto& io, Is<MachineEntry> auto& machine) {
  io.number(machine.id, kMaxMachines);
  io.text(machine.name);
  io.text(machine.address);
  io.text(machine.listen);
  io.text(machine.metrics);
  io.text(machine.zone);
  io.number(machine.edits, std::uint64_t{1} << 32);
  bool has_lineage = machine.lineage != 0;
  io.flags(machine.witness, machine.retired, machine.written_off, machine.short_lived,
           machine.joined, machine.removed, has_lineage);
  if (has_lineage) io.number(machine.lineage, std::uint64_t{1} << 32);
  io.number(machine.reuses, 1 << 16);
}

void fields(auto& io, Is<WorkerEntry> auto& worker) {
  io.number(worker.id, kMaxWorkers);
  io.text(worker.name);
  io.number(worker.machine, kMaxMachines);
  io.number(worker.moves);
  io.number(worker.edits, std::uint64_t{1} << 32);
  bool has_lineage = worker.lineage != 0;
  io.flags(worker.retired, worker.optional, worker.joined, worker.is_new, has_lineage);
  if (has_lineage) io.number(worker.lineage, std::uint64_t{1} << 32);
  io.number(worker.reuses, 1 << 16);
  io.text(worker.group);
  io.number(worker.drainer, UINT64_MAX);
}

template <class Base, class Derived>
auto& base_of(Derived& item) {
  return static_cast<std::conditional_t<std::is_const_v<Derived>, const Base, Base>&>(item);
}

void fields(auto& io, Is<RecordedMachine> auto& machine) {
  fields(io, base_of<MachineEntry>(machine));
  io.number(machine.revision);
  io.life(machine.life);
  io.number(machine.admitted);
  io.random(machine.disk);
  io.flags(machine.may_keep_strays);
  io.number(machine.newest_level, 1 << 16);
  if (!io.has_format(2)) return;
  bool was_emptied = machine.emptied != 0;
  io.flags(machine.owes_level, machine.is_dismissed, machine.is_disk_failing, machine.may_have_past,
           machine.may_have_ownerless, machine.keeps_ownerless, machine.may_claim_seat,
           machine.may_stay_away, machine.is_uncounted, was_emptied);
  if (was_emptied) io.number(machine.emptied);
}

void fields(auto& io, Is<CopySet> auto& set) {
  io.number(set.term);
  if (set.term == 0) return;
  io.number(set.size, kSetSize + 1);
  for (auto& member : std::span(set.places).first(set.size)) io.number(member, kMaxMachines);
  io.flags(set.has_writer);
  io.number(set.writer, kMaxMachines);
  io.number(set.moves);
}

void fields(auto& io, Is<RecordedWorker> auto& worker) {
  fields(io, base_of<WorkerEntry>(worker));
  io.number(worker.revision);
  fields(io, worker.set);
  io.maybe(worker.held_by, [&](auto& machine) { io.number(machine, kMaxMachines); });
  if (io.has_format(2)) {
    io.random(worker.owner);
    io.number(worker.added);
    io.number(worker.born);
    io.flags(worker.has_had_set, worker.is_restored, worker.is_awaited);
    io.number(worker.written_after, 1 << 16);
    if (is_late(worker.moves)) io.number(worker.last_era, kEraLimit);
  }
  if (worker.reuses == 0) return;
  io.number(worker.first_moves, kMovesLimit);
  io.number(worker.predecessors_first_moves, kMovesLimit);
}

void fields(auto& io, Is<Origin> auto& origin) { io.random(origin.lineage); }

void fields(auto& io, Is<Ancestor> auto& ancestor) {
  io.random(ancestor.lineage);
  io.number(ancestor.last);
  io.number(ancestor.absorbed);
}

void fields(auto& io, Is<Seam> auto& seam) {
  io.number(seam.entry);
  io.random(seam.mark);
}

void fields(auto& io, Is<FleetRecord> auto& record) {
  any_format(io);
  io.number(record.entry);
  io.random(record.mark);
  io.random(record.lineage);
  io.machines(record.witnesses);
  io.number(record.seated);
  io.number(record.rested);
  io.number(record.level, 1 << 16);
  if (io.has_format(2)) {
    io.number(record.levels_asked);
    io.maybe(record.sidelined, [&](auto& machine) { io.number(machine, kMaxMachines); });
    fields(io, record.origin);
    io.list(record.overruled, kMostAncestors);
    io.list(record.ancestors, kMostAncestors);
    bool has_plan = record.planned_machines != 0;
    bool has_seams = !record.seams.empty();
    io.flags(record.is_upgraded, has_plan, has_seams);
    if (has_plan) io.number(record.planned_machines, kMaxMachines + 1);
    if (has_seams) io.list(record.seams, kMostSeams);
    io.list(record.ownerless_ids, kMaxWorkers);
  }
  io.list(record.machines, kMaxMachines);
  io.list(record.workers, kMaxWorkers);
}

// ---- Its changes.

void fields(auto& /*io*/, Is<NoChange> auto& /*change*/) {}

void fields(auto& io, Is<HeldWorker> auto& held) {
  io.number(held.id, kMaxWorkers);
  io.number(held.by, kMaxMachines);
}

void fields(auto& io, Is<FoundFleet> auto& change) {
  io.random(change.lineage);
  io.list(change.machines, kMaxMachines);
  io.list(change.workers, kMaxWorkers);
  io.machines(change.stray_keepers);
  io.machines(change.witnesses);
  io.list(change.held, kMaxWorkers);
}

void fields(auto& io, Is<AddMachine> auto& change) {
  fields(io, change.machine);
  io.flags(change.takes_any_id);
  if (io.has_format(2)) io.flags(change.is_lost, change.is_uncounted);
}

void fields(auto& io, Is<AddWorker> auto& change) {
  fields(io, change.worker);
  io.flags(change.takes_any_id);
  io.list(change.avoided, kMaxWorkers);
  if (!io.has_format(2)) return;
  io.random(change.owner);
  io.number(change.born);
  io.flags(change.has_had_set);
}

void fields(auto& io, Is<EditMachine> auto& change) {
  io.number(change.revision);
  fields(io, change.machine);
  if (io.has_format(2)) io.flags(change.dismisses, change.loses_state);
}

void fields(auto& io, Is<EditWorker> auto& change) {
  io.number(change.revision);
  fields(io, change.worker);
  io.flags(change.takes_over, change.is_awaited);
}

void fields(auto& io, Is<AdmittedMachine> auto& machine) {
  io.number(machine.id, kMaxMachines);
  io.number(machine.admitted);
}

void fields(auto& io, Is<ReleaseWorker> auto& change) {
  io.number(change.worker, kMaxWorkers);
  io.number(change.moves);
  fields(io, change.holder);
}

void fields(auto& io, Is<AbandonStay> auto& change) {
  io.number(change.worker, kMaxWorkers);
  io.number(change.moves);
}

void fields(auto& /*io*/, Is<MarkSeam> auto& /*change*/) {}

void fields(auto& io, Is<ExtendStay> auto& change) {
  io.number(change.worker, kMaxWorkers);
  io.number(change.moves);
  io.number(change.era, kEraLimit);
}

void fields(auto& io, Is<AdmitLife> auto& change) {
  io.number(change.machine, kMaxMachines);
  io.life(change.life);
  io.random(change.disk);
}

void fields(auto& io, Is<ReportDisk> auto& change) {
  fields(io, change.machine);
  io.random(change.disk);
}

void fields(auto& io, Is<Absorb> auto& change) {
  io.random(change.lineage);
  io.number(change.through);
}

void fields(auto& io, Is<Settle> auto& change) {
  fields(io, change.machine);
  io.flags(change.has_told_all);
  io.list(change.ownerless, kMaxWorkers);
}

void fields(auto& io, Is<ReplaceSet> auto& change) {
  io.number(change.worker, kMaxWorkers);
  io.number(change.term);
  io.list(change.members, kSetSize);
  io.maybe(change.writer, [&](auto& writer) { fields(io, writer); });
  io.number(change.moves);
  if (io.has_format(2)) io.number(change.published_after, 1 << 16);
}

void fields(auto& io, Is<RereadSet> auto& change) {
  io.number(change.worker, kMaxWorkers);
  io.number(change.term);
  io.number(change.keeper, kMaxMachines);
}

void fields(auto& io, Is<ChangeWitness> auto& change) {
  io.number(change.seated);
  io.number(change.machine, kMaxMachines);
  io.flags(change.sits);
}

void fields(auto& io, Is<YieldSeat> auto& change) { fields(io, change.machine); }

void fields(auto& io, Is<Sideline> auto& change) { io.number(change.machine, kMaxMachines); }

void fields(auto& io, Is<RetireWorker> auto& change) {
  io.number(change.worker, kMaxWorkers);
  io.number(change.revision);
  io.maybe(change.term, [&](auto& term) { io.number(term); });
}

void fields(auto& io, Is<RemoveMachine> auto& change) {
  io.number(change.machine, kMaxMachines);
  io.number(change.revision);
  io.flags(change.is_own_word);
}

void fields(auto& io, Is<HandBackWorker> auto& change) {
  io.number(change.worker, kMaxWorkers);
  io.number(change.revision);
  io.number(change.machine, kMaxMachines);
}

void fields(auto& io, Is<ExpectAbsence> auto& change) {
  fields(io, change.machine);
  io.flags(change.may_stay_away);
}

void fields(auto& io, Is<CountMachine> auto& change) { fields(io, change.machine); }

void fields(auto& io, Is<RestIds> auto& change) { io.number(change.through); }

void fields(auto& /*io*/, Is<AskLevels> auto& /*change*/) {}

void fields(auto& io, Is<DeclareLevel> auto& change) {
  io.number(change.machine, kMaxMachines);
  io.number(change.newest, 1 << 16);
  if (io.has_format(2)) io.number(change.asked);
}

void fields(auto& io, Is<RaiseLevel> auto& change) { io.number(change.level, 1 << 16); }

void fields(auto& io, Is<Proposal> auto& proposal) {
  io.random(proposal.tag);
  io.choice(proposal.change);
}

void fields(auto& io, Is<RecordEntry> auto& entry) {
  io.format(entry.format);
  io.number(entry.number);
  io.random(entry.follows);
  io.random(entry.mark);
  // The leader adds the admissions of its voters.
  io.list(entry.proposals, kMostProposals + kMaxMachines);
}

// ---- Words.

void fields(auto& io, Is<Ballot> auto& ballot) {
  io.number(ballot.round);
  io.random(ballot.tie);
}

void fields(auto& io, Is<Voice> auto& voice) {
  io.life(voice.life);
  io.random(voice.disk);
  io.flags(voice.is_file_ahead);
}

void fields(auto& io, Is<Petition> auto& petition) {
  any_format(io);
  io.random(petition.lineage);
  io.number(petition.basis);
  io.machines(petition.written_off);
  io.list(petition.proposals, kMostProposals);
}

void fields(auto& io, Is<Bid> auto& bid) {
  io.number(bid.entry);
  io.random(bid.follows);
  fields(io, bid.ballot);
  io.blob(bid.value);
}

void fields(auto& io, Is<Vote> auto& vote) {
  fields(io, vote.ballot);
  io.flags(vote.has_accepted, vote.has_strays);
  fields(io, vote.voice);
  fields(io, vote.accepted);
  io.blob(vote.value);
}

void fields(auto& io, Is<Outbid> auto& outbid) {
  fields(io, outbid.ballot);
  fields(io, outbid.promised);
}

void fields(auto& io, Is<Query> auto& query) { io.random(query.nonce); }

void fields(auto& io, Is<Reply> auto& reply) {
  io.random(reply.nonce);
  io.random(reply.mark);
  io.number(reply.highest);
  fields(io, reply.voice);
}

void fields(auto& io, Is<Word> auto& word) { io.choice(word); }

void fields(auto& io, Is<Position> auto& position) {
  io.number(position.entry);
  io.random(position.lineage);
  io.random(position.mark);
  fields(io, position.origin);
  io.list(position.overruled, kMostAncestors);
  bool has_seams = !position.seams.empty();
  io.flags(position.vouches, has_seams);
  if (has_seams) io.list(position.seams, kMostSeams);
}

void fields(auto& io, Is<Pull> auto& pull) {
  io.number(pull.after);
  io.number(pull.snapshot);
  io.number(pull.offset, kMostSnapshotBytes);
}

void fields(auto& io, Is<PackedEntry> auto& entry) { io.blob(entry.bytes); }

void fields(auto& io, Is<Entries> auto& piece) { io.list(piece.entries, kMostProposals); }

void fields(auto& io, Is<Part> auto& part) {
  io.number(part.snapshot);
  io.number(part.size, kMostSnapshotBytes);
  io.number(part.offset, kMostSnapshotBytes);
  io.blob(part.bytes);
}

void fields(auto& io, Is<Drafted::Stay> auto& stay) { io.random(stay.hash); }

void fields(auto& io, Is<Drafted> auto& drafted) { io.list(drafted.stays, kMaxResidents); }

void fields(auto& io, Is<Tidings> auto& tidings) { io.choice(tidings); }

Blob encode(const FleetRecord& record) { return pack(record); }
Blob encode(const RecordEntry& entry) { return pack(entry); }
Blob encode(const Proposal& proposal) { return pack(proposal); }
Blob encode(const Word& word) { return pack(word); }
Blob encode(const Tidings& tidings) { return pack(tidings); }

std::optional<FleetRecord> decode_record(Bytes bytes) {
  std::optional<FleetRecord> record = unpack<FleetRecord>(bytes);
  if (!record || !std::ranges::is_sorted(record->ownerless_ids)) return std::nullopt;
  Roll<RecordedMachine>& machines = record->machines;
  const auto is_known = [&](MachineId id) { return machines.find(id) != nullptr; };
  if (!std::ranges::all_of(record->witnesses, is_known)) return std::nullopt;
  for (const RecordedWorker& worker : record->workers) {
    if (!is_known(worker.machine) || !is_known(worker.held_by.value_or(worker.machine)) ||
        !std::ranges::all_of(worker.set.members(), is_known) ||
        (worker.set.has_writer && !is_known(worker.set.writer)))
      return std::nullopt;
    if (!worker.retired) ++machines.edit(worker.machine).workers;
    if (worker.has_spare_id()) record->spare_ids.emplace(worker.revision, worker.id);
  }
  record->machines_in_service =
      static_cast<std::size_t>(std::ranges::count(machines, false, &MachineEntry::retired));
  if (Reader(bytes).varint() == 1) first_format::complete(*record, {.is_all_new = true});
  return record;
}

std::optional<RecordEntry> decode_entry(Bytes bytes) { return unpack<RecordEntry>(bytes); }
std::optional<Proposal> decode_proposal(Bytes bytes) { return unpack<Proposal>(bytes); }
std::optional<Word> decode_word(Bytes bytes) { return unpack<Word>(bytes); }
std::optional<Tidings> decode_tidings(Bytes bytes) { return unpack<Tidings>(bytes); }

}  // namespace hearsay::consensus
