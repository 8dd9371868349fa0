#include "protocol/rows/row_allowance.hpp"

namespace hearsay {
namespace {

// A row takes CPU however few its bytes.
constexpr std::size_t kCellsForAByte = 8;
// Absolute values have incarnations, which take several times longer for each byte.
constexpr std::size_t kAbsoluteWeight = 4;
// No row holds the others up for longer than this.
constexpr double kLongestDebtSeconds = 2;

}  // namespace

// Rows yield to messages: a machine that is starved of CPU handles a hundredth as many.
double RowAllowance::cost(std::size_t bytes) const {
  const std::size_t columns = context_.columns;
  const std::size_t absolute = absolute_bytes(bytes, columns);
  return static_cast<double>(std::max(bytes, columns / kCellsForAByte) +
                             (kAbsoluteWeight - 1) * absolute) *
         static_cast<double>(context_.policy.rows.factor);
}

bool RowAllowance::spend_on_row(std::size_t bytes) {
  const double amount = std::min(cost(bytes), kLongestDebtSeconds * bytes_per_second());
  rare_.spend_if_allowed(static_cast<double>(context_.policy.claims.factor), context_.now);
  // This budget multiplies by that factor itself.
  if (allows_row())
    context_.budgets.rows.spend(amount / static_cast<double>(context_.policy.rows.factor));
  return relayed_.spend_if_allowed(amount, context_.now);
}

// A landmark serves the whole fleet's busy workers, so a starved relay is slower to drop it.
bool RowAllowance::spend_on_landmark(std::size_t bytes) {
  const double amount = cost(bytes) / static_cast<double>(context_.policy.claims.factor);
  return landmarks_.spend_if_allowed(
      std::min(amount, kLongestDebtSeconds * tuning().landmark_bytes_per_second), context_.now);
}

}  // namespace hearsay
