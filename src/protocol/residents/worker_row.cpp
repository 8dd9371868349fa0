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
  for (std::size_t block = published_.size(); block < row_.blocks(); ++block) {
    published_.push_back({context_.highs.zero(), &mailbox_.groups[block].row.live().lows});
  }
}

void WorkerRow::publish(std::size_t block) {
  Published& published = published_[block];
  if (published.highs == row_.highs(block)) {
    *published.lows = row_.lows(block);
  } else {
    Latch<RowBlock>& shared = mailbox_.groups[block].row;
    shared.store({row_.lows(block), *row_.highs(block)});
    published = {row_.highs(block), &shared.live().lows};
  }
}

bool WorkerRow::raise(WorkerId column, Stamp stamp) {
  if (!stamp.known() || !row_.raise(column, stamp)) return false;
  publish(column / kBlockCells);
  log_[version_++ % kLogLength] = column;
  return true;
}

void WorkerRow::merge(const Row& other) {
  Raised& raised = context_.raised;
  row_.merge(other, raised);
  if (raised.count == 0) return;
  const bool logged = raised.count <= kLogLength;
  if (!logged) version_ += raised.count;
  for (std::size_t block = 0; block < raised.masks.size(); ++block) {
    if (raised.masks[block] == 0) continue;
    publish(block);
    if (!logged) continue;
    for_each_bit(raised.masks[block], [&](std::size_t cell) {
      log_[version_++ % kLogLength] = static_cast<WorkerId>(block * kBlockCells + cell);
    });
  }
}

bool WorkerRow::changes_since(std::uint64_t version, std::vector<WorkerId>& columns) const {
  if (version_ - version > kLogLength) return false;
  columns.clear();
  for (; version < version_; ++version) columns.push_back(log_[version % kLogLength]);
  std::ranges::sort(columns);
  columns.erase(std::unique(columns.begin(), columns.end()), columns.end());
  return true;
}

}  // namespace hearsay
