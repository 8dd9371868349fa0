#include "protocol/membership/column_owners.hpp"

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
  if (const RecordedWorker* worker = record_.current().workers.find(column)) {
    owner = {worker->reuses,
             static_cast<std::uint16_t>(worker->has_spare_id() ? worker->moves + 1 : 0),
             worker->first_moves, worker->predecessors_first_moves};
  } else if (const WorkerEntry* listed = context_.fleet.worker(column)) {
    owner.reuses = listed->reuses;
  }
  if (owner == ColumnOwner()) return;
  std::atomic<ColumnOwner>& shown =
      context_.view.groups[column / kBlockCells].owners[column % kBlockCells];
  // The last agent may have had a later record.
  const ColumnOwner before = shown.load();
  if (owner <= before) return;
  context_.view.header->reuses_ids.store(1);
  shown.store(owner);
  if (owner.reuses != before.reuses) on_new_owner_(column);
}

}  // namespace hearsay
