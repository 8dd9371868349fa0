#include "protocol/membership/column_owners.hpp"

namespace hearsay {

ColumnOwners::ColumnOwners(Context& context, RecordService& record, OnNewOwner on_new_owner)
    : context_(context), record_(record), on_new_owner_(std::move(on_new_owner)) {
  context.on_columns_grown = [this] { grow(); };
  context.stays.floor_of_revived = [&record](WorkerId id) { return record.floor_of_revived(id); };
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
  if (owner == ColumnOwner() && context_.view.header->reuses_ids.load() == 0) return;
  SharedColumnOwner& shown =
      context_.view.groups[column / kBlockCells].owners[column % kBlockCells];
  const ColumnOwner before = shown.load();
  // The last agent may have had a later record. Otherwise a recovery has undone what is shown.
  const bool may_fall = worker != nullptr && !record_.has_regressed();
  if (owner == before || (owner < before && !may_fall)) return;
  context_.view.header->reuses_ids.store(1);
  shown.store(owner);
  if (owner.reuses != before.reuses) on_new_owner_(column);
}

}  // namespace hearsay
