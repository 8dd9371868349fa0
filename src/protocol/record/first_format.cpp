#include "protocol/record/first_format.hpp"

namespace hearsay::first_format {
namespace {

constexpr Moves kMostMoves = 1023;

bool is_spent(const RecordedWorker& worker) { return worker.moves >= kMostMoves / 2; }

}  // namespace

std::optional<ChangeRefusal> own_refusal_of(const FleetRecord& record, const RecordChange& change) {
  bool is_over = false;
  if (const auto* edit = std::get_if<EditWorker>(&change))
    is_over = edit->worker.moves > kMostMoves;
  if (const auto* addition = std::get_if<AddWorker>(&change)) {
    const RecordedWorker* last = record.workers.find(addition->worker.id);
    is_over = addition->worker.moves > kMostMoves ||
              (!addition->takes_any_id && last != nullptr && is_spent(*last));
  }
  if (!is_over) return std::nullopt;
  return ChangeRefusal{ChangeRefusal::Cause::full, "that id had no moves left"};
}

std::size_t next_worker_id(const FleetRecord& record, const AddWorker& change) {
  std::vector<WorkerId> avoided = change.avoided;
  for (const auto& [revision, id] : record.spare_ids) {
    if (is_spent(*record.workers.find(id))) avoided.push_back(id);
  }
  return record.next_worker_id(change.worker, avoided);
}

void complete(FleetRecord& record, const RecordNews& news) {
  const bool is_recovered = record.entry > kLineageSpan;
  record.level = kFirstLevel;
  record.origin = {};
  record.is_upgraded = false;
  for (const RecordedMachine& listed : record.machines) {
    RecordedMachine& machine = record.machines.edit(listed.id);
    machine.may_have_past = is_recovered && machine.may_keep_strays && machine.admitted == 0;
    machine.may_have_ownerless = false;
    record.is_upgraded |= !is_recovered && machine.may_keep_strays;
  }
  const auto complete_worker = [&](WorkerId id) {
    RecordedWorker& worker = record.workers.edit(id);
    worker.owner = worker.name.empty() ? kAnyOwner : owner_of(worker);
    worker.added = worker.born = 0;
    worker.has_had_set = worker.set.term != 0;
    worker.written_after = worker.set.has_writer ? short_count_of_recoveries(worker.set.term) : 0;
  };
  std::ranges::for_each(news.workers, complete_worker);
  std::ranges::for_each(news.sets, complete_worker);
  if (news.is_all_new) std::ranges::for_each(record.workers, complete_worker, &WorkerEntry::id);
}

}  // namespace hearsay::first_format
