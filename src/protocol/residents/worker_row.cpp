#include "protocol/residents/worker_row.hpp"

namespace hearsay {

WorkerRow::WorkerRow(Context& context, const Mailbox& mailbox, bool fresh)
    : context_(context), mailbox_(mailbox), row_(context.highs) {
  grow();
  for (std::size_t block = 0; !fresh && block < row_.blocks(); ++block) {
    RowBlock stored = mailbox_.groups[block].row.load();
    for (std::size_t cell = 0; cell < kBlockCells; ++cell) {
      Stamp& high = stored.highs.cells[cell];
      high.event = high.known() ? high.event & ~kLowMask : 0;
      if (!high.known()) stored.lows.cells[cell] = 0;
    }
    row_.set_highs(block, stored.highs);
    row_.lows(block) = stored.lows;
    published_[block].highs = row_.highs(block);
  }
}

void WorkerRow::grow() {
  row_.grow(blocks_for(context_.columns));
  if (frozen_) frozen_->grow(row_.blocks());
  for (std::size_t block = published_.size(); block < row_.blocks(); ++block) {
    published_.push_back({context_.highs.zero(), &mailbox_.groups[block].row.live().lows});
  }
}

// No process has the worker's side of the mailbox, so the agent may write there.
void WorkerRow::freeze(Incarnation ended, std::size_t contacts) {
  if (frozen_) return;
  frozen_ = row_;
  Redo& redo = mailbox_.port->worker_redo;
  for (const std::span<std::byte> part : mailbox_.contact_memory(0, contacts)) redo.finish(part);
  redo.finish(std::as_writable_bytes(std::span(mailbox_.groups, row_.blocks())));
  for (std::size_t column = 0; column < context_.columns; ++column) {
    if (const Stamp stamp = row_.get(column); stamp.known()) mailbox_.learnt(column).store(stamp);
  }
  mailbox_.header->row_frozen.store(ended);
}

void WorkerRow::stay_frozen(Incarnation ended) {
  if (ended == 0 || mailbox_.header->row_frozen.load() != ended) return;
  frozen_.emplace(context_.highs).grow(row_.blocks());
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
    if (!high.known() || high.incarnation == row_.highs(block)->cells[cell].incarnation) continue;
    context_.on_superseded(row_, static_cast<WorkerId>(block * kBlockCells + cell),
                           {high.incarnation, high.event | before.lows->cells[cell]});
  }
}

void WorkerRow::publish(std::size_t block) {
  Published& published = published_[block];
  if (published.highs == row_.highs(block)) {
    *published.lows = row_.lows(block);
  } else {
    if (context_.on_superseded && !frozen_) note_superseded(block);
    Latch<RowBlock>& shared = mailbox_.groups[block].row;
    shared.store({row_.lows(block), *row_.highs(block)});
    published = {row_.highs(block), &shared.live().lows};
  }
}

bool WorkerRow::raise(WorkerId column, Stamp stamp) {
  if (!stamp.known() || !row_.raise(column, stamp)) return false;
  publish(column / kBlockCells);
  if (!frozen_) log_[version_++ % kLogLength] = column;
  return true;
}

const Raised& WorkerRow::merge(const Row& other) {
  row_.merge(other, raised_);
  if (raised_.count == 0) return raised_;
  const bool logged = raised_.count <= kLogLength && !frozen_;
  if (!logged && !frozen_) version_ += raised_.count;
  for (std::size_t block = 0; block < raised_.masks.size(); ++block) {
    if (raised_.masks[block] == 0) continue;
    publish(block);
    if (!logged) continue;
    for_each_bit(raised_.masks[block], [&](std::size_t cell) {
      log_[version_++ % kLogLength] = static_cast<WorkerId>(block * kBlockCells + cell);
    });
  }
  return raised_;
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
