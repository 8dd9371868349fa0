#include "protocol/membership/column_owners.hpp"

#include "protocol/epochs/numbers.hpp"
#include "protocol/membership/rulings.hpp"

namespace hearsay {

ColumnOwners::ColumnOwners(Context& context, RecordService& record, OnNewOwner on_new_owner)
    : context_(context), record_(record), on_new_owner_(std::move(on_new_owner)) {
  context.on_columns_grown = [this] { grow(); };
  record.listen([this](const RecordNews& news) {
    for (WorkerId column = 0; news.is_all_new && column < columns_; ++column) publish(column);
    for (const WorkerId column : news.workers) {
      if (column < columns_) publish(column);
    }
  });
}

void ColumnOwners::grow() {
  for (; columns_ < context_.columns; ++columns_) publish(columns_);
}

void ColumnOwners::publish(WorkerId column) {
  ColumnOwner owner;
  const RecordedWorker* worker = record_.current().workers.find(column);
  if (worker != nullptr) {
    owner = {worker->reuses,
             worker->has_spare_id() ? first_incarnation_of(worker->next_moves()) : 0,
             first_incarnation_of(worker->first_moves),
             first_incarnation_of(worker->predecessors_first_moves)};
  } else if (const WorkerEntry* listed = context_.fleet.worker(column)) {
    owner.reuses = listed->reuses;
  }
  const bool has_retired = worker != nullptr && worker->retired;
  const Incarnation floor =
      has_retired ? first_incarnation_of(std::min(worker->next_moves(), kMovesLimit)) : 0;
  SharedColumnOwner& shown = context_.view.shared_owner(column);
  if (worker != nullptr && !has_retired && first_incarnation_of(worker->moves) < shown.floor()) {
    below_floor_.insert(column);
  } else {
    below_floor_.erase(column);
  }
  const ColumnOwner before = shown.load();
  // The last agent may have had a later record. Otherwise a recovery has undone what is shown.
  const bool may_fall = worker != nullptr && !record_.has_regressed();
  if ((owner == before && floor <= shown.floor()) || (owner < before && !may_fall)) return;
  if (owner != ColumnOwner()) context_.view.header->reuses_ids.store(1);
  shown.store(owner, floor);
  if (owner.reuses != before.reuses) on_new_owner_(column);
}

// What this disk knows from before a recovery goes first, since it may retire the worker again.
void ColumnOwners::tick() {
  if (below_floor_.empty() || proposals_ != 0 || record_.has_superseded() || !record_.is_named() ||
      !check_can_propose(record_))
    return;
  for (const WorkerId column : below_floor_) {
    const RecordedWorker& worker = *record_.current().workers.find(column);
    const Incarnation last = context_.view.shared_owner(column).floor() - 1;
    EditWorker edit{worker.revision, worker.as_listed()};
    edit.worker.moves =
        std::max(worker.next_moves(), moves_after(least_moves_of(last), era_of(last)));
    if (refusal_of(record_.current(), edit)) continue;
    ++proposals_;
    record_.propose(std::move(edit), kEndOfTime, [this](const ChangeOutcome&) { --proposals_; });
  }
}

}  // namespace hearsay
