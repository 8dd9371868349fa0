#include "protocol/residents/worker_row.hpp"

#include "base/prefetch.hpp"

namespace hearsay {

WorkerRow::WorkerRow(Context& context, const Mailbox& mailbox, bool fresh)
    : context_(context), mailbox_(mailbox), row_(context.bases) {
  grow();
  if (fresh) return;
  Row row = latest();
  for (std::size_t block = 0; block < latest().blocks(); ++block) {
    RowBlock stored = mailbox_.groups[block].row.load();
    for (std::size_t cell = 0; cell < kBlockCells; ++cell) {
      Stamp& high = stored.highs.cells[cell];
      high.event = high.known() ? high.event & ~kLowMask : 0;
      if (!high.known()) stored.lows.cells[cell] = 0;
    }
    row.set_highs(block, stored.highs);
    row.lows(block) = stored.lows;
    published_[block].highs = row.highs(block);
  }
  row_.assign(row);
}

void WorkerRow::grow() {
  row_.grow(blocks_for(context_.columns));
  if (frozen_) frozen_->grow(latest().blocks());
  for (std::size_t block = published_.size(); block < latest().blocks(); ++block) {
    published_.push_back({context_.highs.zero(), &mailbox_.groups[block].row.live().lows});
  }
}

// No process has the worker's side of the mailbox, so the agent may write there.
void WorkerRow::freeze(Incarnation ended, std::size_t contacts) {
  if (frozen_) return;
  frozen_ = std::make_unique<TrackedRow>(context_.bases);
  frozen_->assign(latest());
  Redo& redo = mailbox_.port->worker_redo;
  for (const std::span<std::byte> part : mailbox_.contact_memory(0, contacts)) redo.finish(part);
  redo.finish(std::as_writable_bytes(std::span(mailbox_.groups, latest().blocks())));
  for (std::size_t column = 0; column < context_.columns; ++column) {
    if (const Stamp stamp = latest().get(column); stamp.known())
      mailbox_.learnt(column).store(stamp);
  }
  mailbox_.header->row_frozen.store(ended);
}

void WorkerRow::stay_frozen(Incarnation ended) {
  if (ended == 0 || mailbox_.header->row_frozen.load() != ended) return;
  frozen_ = std::make_unique<TrackedRow>(context_.bases);
  frozen_->grow(latest().blocks());
  for (std::size_t column = 0; column < context_.columns; ++column) {
    if (const Stamp stamp = mailbox_.learnt(column).load(); stamp.known())
      frozen_->raise(static_cast<WorkerId>(column), stamp);
  }
}

void WorkerRow::thaw() {
  if (frozen_) version_ += kLogLength + 1;
  frozen_.reset();
}

// Call while the mailbox still has the block as it was.
void WorkerRow::note_superseded(std::size_t block) const {
  const Published& before = published_[block];
  for (std::size_t cell = 0; cell < kBlockCells; ++cell) {
    const Stamp high = before.highs->cells[cell];
    if (!high.known() || high.incarnation == latest().highs(block)->cells[cell].incarnation)
      continue;
    context_.on_superseded(latest(), static_cast<WorkerId>(block * kBlockCells + cell),
                           {high.incarnation, high.event | before.lows->cells[cell]});
  }
}

void WorkerRow::publish(std::size_t block) {
  Published& published = published_[block];
  if (published.highs == latest().highs(block)) {
    *published.lows = latest().lows(block);
  } else {
    if (context_.on_superseded && !frozen_) note_superseded(block);
    Latch<RowBlock>& shared = mailbox_.groups[block].row;
    shared.store({latest().lows(block), *latest().highs(block)});
    published = {latest().highs(block), &shared.live().lows};
  }
}

bool WorkerRow::raise(WorkerId column, Stamp stamp) {
  if (!stamp.known() || !row_.raise(column, stamp)) return false;
  publish(column / kBlockCells);
  if (!frozen_) log_[version_++ % kLogLength] = column;
  return true;
}

// News spreads in a few blocks at a time, so the last merge of any worker shows where it will be.
std::span<const std::uint16_t> WorkerRow::likely_blocks() const {
  const std::span blocks(context_.raised.blocks);
  return blocks.first(std::min(blocks.size(), 2 * kMostExpected));
}

void WorkerRow::expect_publishing() const {
  for (const std::size_t block : likely_blocks()) {
    if (block < published_.size()) prefetch_line(published_[block].lows);
  }
}

void WorkerRow::expect_merge() const {
  for (const std::size_t block : likely_blocks()) {
    if (block >= published_.size()) continue;
    row_.expect_merge(block);
    prefetch_line(&published_[block]);
  }
}

const Raised& WorkerRow::merge(const CodedRow& other) {
  row_.merge(other, context_.raised);
  return publish_raised();
}

const Raised& WorkerRow::merge_machine_row() {
  const MachineRow& machine = context_.machine_row;
  row_.merge(machine.row, machine.risen_since(std::exchange(machine_row_merged_, machine.version)),
             context_.raised);
  return publish_raised();
}

const Raised& WorkerRow::publish_raised() {
  const Raised& raised = context_.raised;
  for (const std::size_t block : raised.blocks)
    prefetch_to_write(published_[block].lows, sizeof(Lows));
  if (raised.count == 0) return raised;
  const bool logged = raised.count <= kLogLength && !frozen_;
  if (!logged && !frozen_) version_ += raised.count;
  for (const std::size_t block : raised.blocks) {
    publish(block);
    if (!logged) continue;
    for_each_bit(raised.masks[block], [&](std::size_t cell) {
      log_[version_++ % kLogLength] = static_cast<WorkerId>(block * kBlockCells + cell);
    });
  }
  return raised;
}

bool WorkerRow::changes_since(std::uint64_t version, std::vector<WorkerId>& columns) const {
  if (!can_list_changes_since(version)) return false;
  columns.clear();
  for (; version < version_; ++version) columns.push_back(log_[version % kLogLength]);
  std::ranges::sort(columns);
  columns.erase(std::unique(columns.begin(), columns.end()), columns.end());
  return true;
}

}  // namespace hearsay
