// What a host and its processes spend, window by window.
#pragma once

#include "bench/run/system.hpp"

namespace hearsay::bench {

class Meter {
 public:
  Meter(const Children& children, System& system) : children_(children), system_(system) {}

  // Since the last call.
  // On a starved host that takes seconds, so it keeps calling `meanwhile`.
  Usage take(const std::function<void()>& meanwhile);

 private:
  const Children& children_;
  System& system_;
  Usage last_;  // Totals, from any starting point.
};

}  // namespace hearsay::bench
