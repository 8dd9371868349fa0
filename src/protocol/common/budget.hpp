#pragma once

#include <algorithm>

#include "base/time.hpp"

namespace hearsay {

// An allowance that refills at a steady rate. It may be overdrawn, since a cost is often known
// only afterwards.
class Budget {
 public:
  Budget(double per_second, double most) : per_second_(per_second), most_(most), left_(most) {}

  [[nodiscard]] bool allows(Time now) {
    earn(per_second_ * static_cast<double>(now - refilled_at_) / kSecond);
    refilled_at_ = now;
    return left_ > 0;
  }
  // Whether there is enough for what is not urgent.
  [[nodiscard]] bool is_ample() const { return left_ > most_ / 2; }
  void spend(double amount) { left_ -= amount; }
  // For a cost that cannot be refused. While overdrawn it is forgotten, or a burst would hold
  // everything up long after it. Returns whether it was allowed.
  bool spend_if_allowed(double amount, Time now) {
    if (!allows(now)) return false;
    spend(amount);
    return true;
  }
  void earn(double amount) { left_ = std::min(most_, left_ + amount); }

 private:
  double per_second_;
  double most_;
  double left_;
  Time refilled_at_ = 0;
};

// The bytes of a difference that are past about one a cell, which means absolute values.
inline std::size_t absolute_bytes(std::size_t bytes, std::size_t columns) {
  return bytes - std::min(bytes, columns + 256);
}

// What a difference counts for against a budget. A new session needs absolute values once, and they
// should not hold up the others.
inline double steady_cost(std::size_t bytes, std::size_t columns, Time strain) {
  return static_cast<double>(bytes - absolute_bytes(bytes, columns)) * static_cast<double>(strain);
}

}  // namespace hearsay
