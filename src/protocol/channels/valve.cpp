#include "protocol/channels/valve.hpp"

namespace hearsay {
namespace {

constexpr double kExactBytesPerMessage = 320;
constexpr Time kValveTime = 500 * kMillisecond;
// So many blocks with other highs cost no more than the rest of a row.
constexpr std::size_t kFreeBlocks = 4;
constexpr std::size_t kBytesInACell = 3;

}  // namespace

// The debt is bounded, since rows agree again as soon as the machine row has gone round.
void Valve::spend_cells(std::size_t cells) {
  if (cells == 0 || !cells_.allows(context_.now)) return;
  cells_.spend(std::min(static_cast<double>(cells) * context_.scarcity(), 4 * kMostCells));
}

bool Valve::admits(const Row& row, const DifferenceWriter& writer) {
  const Time now = context_.now;
  // What arrives counts too: it shows that rows disagree before this machine has added to that.
  const std::uint64_t made = context_.highs.made();
  spend_cells((made - std::exchange(highs_made_, made)) * kBlockCells);

  if (now >= open_until_ && !bytes_.allows(now)) open_until_ = now + kValveTime;
  if (now < open_until_) return false;
  if (writer.blocks_with_other_highs(row) <= kFreeBlocks) return true;
  lists_cells_ = cells_.allows(now);
  return lists_cells_;
}

void Valve::spend(std::size_t bytes) {
  if (std::exchange(lists_cells_, false)) return spend_cells(bytes / kBytesInACell);
  bytes_.spend(steady_cost(bytes, context_.columns, context_.strain()));
}

void Valve::note_exact(std::uint64_t messages) {
  bytes_.earn(kExactBytesPerMessage * static_cast<double>(messages));
}

}  // namespace hearsay
