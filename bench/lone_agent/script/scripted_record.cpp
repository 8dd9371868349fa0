#include "bench/lone_agent/script/scripted_record.hpp"

#include "protocol/record/encoding.hpp"
#include "protocol/record/link_tidings.hpp"

namespace hearsay::lone {
namespace {

using namespace consensus;

RecordEntry entry_after(const FleetRecord& record, std::vector<Proposal> proposals,
                        Random& random) {
  return {record.entry + 1, record.mark, random.next(), std::move(proposals)};
}

// The script's own changes must all be made.
Proposal proposal_of(const FleetRecord& record, RecordChange change, Random& random) {
  if (const auto refusal = refusal_of(record, change))
    throw Failure("the fleet record refuses a scripted change: " + refusal->reason);
  return {random.next(), std::move(change)};
}

AdmittedMachine admitted(const FleetRecord& record, MachineId machine) {
  return {machine, record.machines.find(machine)->admitted};
}

// Nobody publishes, so the real machine is spared a place in any scripted worker's set.
ReplaceSet next_set(const FleetRecord& record, WorkerId id) {
  const RecordedWorker& worker = *record.workers.find(id);
  ReplaceSet change{.worker = id,
                    .term = worker.set.term,
                    .writer = admitted(record, worker.machine),
                    .moves = worker.moves};
  for (std::size_t place = worker.machine; change.members.size() < kSetSize; ++place) {
    const auto machine = static_cast<MachineId>(place % record.machines.size());
    if (machine != kReal) change.members.push_back(admitted(record, machine));
  }
  return change;
}

FleetRecord running_record(Cast& cast) {
  const Fleet& fleet = cast.context.fleet;
  FleetRecord record;
  const auto make = [&](RecordChange change) {
    apply_entry(record, entry_after(record, {proposal_of(record, std::move(change), cast.random)},
                                    cast.random));
  };
  make(FoundFleet{cast.random.next(), fleet.machines, fleet.workers});
  for (const MachineEntry& machine : fleet.machines) {
    const Identity& identity = cast.machines[machine.id].identity;
    if (machine.id != kReal)
      make(AdmitLife{machine.id, {identity.epoch, identity.copy}, cast.random.next()});
  }
  for (const WorkerEntry& worker : fleet.workers) {
    if (worker.machine != kReal) make(next_set(record, worker.id));
  }
  cast.board.record_bytes = encode(record).size();
  return record;
}

}  // namespace

ScriptedRecord::ScriptedRecord(Cast& cast, Neighbours& neighbours, ScriptedSessions& sessions)
    : cast_(cast),
      neighbours_(neighbours),
      sessions_(sessions),
      history_(running_record(cast), cast.context.tuning.record.tail_bytes) {}

void ScriptedRecord::decide(std::vector<Proposal> proposals) {
  const RecordEntry entry = entry_after(history_.record(), std::move(proposals), cast_.random);
  history_.advance(entry, encode(entry));
  docket_.prune();
  cast_.counts.entries += 1;
}

void ScriptedRecord::move(WorkerId worker, MachineId to) {
  const FleetRecord& record = history_.record();
  const auto make = [&](RecordChange change) {
    decide({proposal_of(record, std::move(change), cast_.random)});
  };
  WorkerEntry& entry = cast_.context.fleet.workers[worker];
  const MachineId from = std::exchange(entry.machine, to);
  ++entry.moves;
  make(EditWorker{record.workers.find(worker)->revision, entry});
  make(ReleaseWorker{worker, entry.moves, admitted(record, from)});
  make(next_set(record, worker));
}

void ScriptedRecord::update() {
  if (!docket_.is_empty()) {
    std::vector<Proposal> proposals;
    docket_.fill(proposals);
    decide(std::move(proposals));
  }
  spreading_.update();
}

void ScriptedRecord::tell(LinkId id, const Tidings& tidings) {
  Link* link = neighbours_.find(id);
  if (link == nullptr) return;
  const MachineId speaker = self();
  cast_.speak_as(ScriptHost::machine_of(id));
  put_tidings(neighbours_.links_of(self()), *link, tidings, cast_.context.now);
  cast_.speak_as(speaker);
}

void ScriptedRecord::on_tidings(const Link& link, Reader& in) {
  std::optional<Tidings> tidings =
      take_tidings(*neighbours_.find(link.id), in.rest(), cast_.context.now);
  if (!tidings || !spreading_.on_tidings(link.id, std::move(*tidings))) in.fail();
}

// Only the real machine needs telling, and a reply fits in one piece.
void ScriptedRecord::send(MachineId /*machine*/, const Word& word) {
  Buffer& out = sessions_.lane_from(self()).out;
  put_record(out, Record::record_word, [&] {
    out.byte(1);
    out.append(encode(word));
  });
}

void ScriptedRecord::on_word(MachineId witness, Reader& in) {
  const bool is_last = in.byte() != 0;
  partial_words_[witness].append(in.rest());
  if (!is_last) return;
  std::optional<Word> word = decode_word(std::exchange(partial_words_[witness], {}).bytes());
  if (!word) return in.fail();
  if (auto* petition = std::get_if<Petition>(&*word)) {
    docket_.on_petition(kReal, std::move(*petition));
  } else if (const auto* query = std::get_if<Query>(&*word)) {
    const FleetRecord& record = history_.record();
    const RecordedMachine& machine = *record.machines.find(witness);
    cast_.speak_as(witness);
    send(kReal,
         consensus::Reply{query->nonce, record.mark, record.entry, {machine.life, machine.disk}});
  }
}

}  // namespace hearsay::lone
