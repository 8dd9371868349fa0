#include "protocol/messages/channels/valve.hpp"

namespace hearsay {
namespace {

// So many blocks with other highs cost no more than the rest of a row.
constexpr std::size_t kFreeBlocks = 4;
constexpr std::size_t kBytesInACell = 3;
// What it takes a reader to make one block's highs, and to merge them.
constexpr std::size_t kCellsForABlock = 8;

}  // namespace

// The debt is bounded, since rows agree again as soon as the machine row has gone round.
void Valve::spend_cells(std::size_t cells) {
  if (cells == 0) return;
  const auto cost = static_cast<double>(cells * context_.policy.rows.factor);
  cells_.spend_if_allowed(std::min(cost, 4 * kMostCells), context_.now);
}

bool Valve::is_open() {
  const Time now = context_.now;
  if (now >= inexact_until_ && !context_.budgets.messages.allows(now))
    inexact_until_ = now + context_.tuning.transport.inexact_time;
  return now >= inexact_until_;
}

// What arrives counts too: it shows that rows disagree before this machine has added to that.
void Valve::spend_on_new_highs() {
  const std::uint64_t made = context_.highs.made();
  spend_cells((made - std::exchange(highs_made_, made)) * kBlockCells);
}

// A base is never told anything, so each message pays again for all the starts that it lacks.
bool Valve::admits_on_base(TrackedRow& row) {
  if (context_.bases.current() == nullptr) return false;
  spend_on_new_highs();
  // A fleet that never stops deploying always has starts spreading in some of its blocks.
  const std::size_t blocks = row.blocks_with_other_highs();
  if (blocks <= kFreeBlocks + row.row().blocks() / 2) return !row.on_base().empty();
  if (!cells_.allows(context_.now) || row.on_base().empty()) return false;
  spend_cells(blocks * kCellsForABlock);
  return true;
}

bool Valve::admits_without_base(const Row& row, const DifferenceWriter& writer) {
  spend_on_new_highs();
  if (writer.blocks_with_other_highs(row) <= kFreeBlocks) return true;
  lists_cells_ = cells_.allows(context_.now);
  return lists_cells_;
}

void Valve::spend(std::size_t bytes) {
  if (std::exchange(lists_cells_, false)) return spend_cells(bytes / kBytesInACell);
  context_.budgets.messages.spend(
      static_cast<double>(bytes - absolute_bytes(bytes, context_.columns)));
}

void Valve::note_exact(std::uint64_t messages) {
  // Spending is dearer on a machine that is short of CPU, and this refund must not be.
  context_.budgets.messages.spend(-context_.tuning.transport.exact_bytes_per_message *
                                  static_cast<double>(messages) /
                                  static_cast<double>(context_.policy.messages.factor));
}

}  // namespace hearsay
