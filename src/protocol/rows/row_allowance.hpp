// What a machine may spend on other workers' rows. Every machine reads every report, so each can
// tell by itself how much the whole fleet is sending.
#pragma once

#include "protocol/common/budget.hpp"
#include "protocol/common/context.hpp"

namespace hearsay {

class RowAllowance {
 public:
  explicit RowAllowance(Context& context) : context_(context) {}

  // For all whole rows of the fleet together. Each machine reads and, on average, sends them once.
  [[nodiscard]] double bytes_per_second() const {
    return context_.tuning.network.cpu.rows.per_second;
  }
  // What a row of this size counts for, which follows its CPU time.
  [[nodiscard]] double cost(std::size_t bytes) const;
  // Each of these notes a row that was read or written, and says whether it may be passed on.
  bool spend_on_row(std::size_t bytes);
  bool spend_on_landmark(std::size_t bytes);

  [[nodiscard]] bool allows_row() { return context_.budgets.rows.allows(context_.now); }
  [[nodiscard]] bool allows_landmark() { return landmarks_.allows(context_.now); }
  [[nodiscard]] bool has_plenty() { return context_.budgets.rows.has_plenty(context_.now); }
  // Whether rows are so few that their CPU time does not matter.
  [[nodiscard]] bool are_rare() { return rare_.allows(context_.now); }

 private:
  [[nodiscard]] const AnswerTuning& tuning() const { return context_.tuning.answers; }

  Context& context_;
  // Origins hear late how much the others send. Relays stop what goes past this.
  Budget relayed_{1.25 * bytes_per_second(), bytes_per_second()};
  Budget landmarks_{tuning().landmark_bytes_per_second, 2 * tuning().landmark_bytes_per_second};
  Budget rare_{tuning().rare_rows_per_second, tuning().rare_rows_per_second / 2};
};

}  // namespace hearsay
