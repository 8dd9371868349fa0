// The figures of a run. docs/internals/benchmark-method.md says what each one means.
#pragma once

#include <nlohmann/json.hpp>

#include "bench/results/report.hpp"

namespace hearsay::bench {

using Summary = nlohmann::ordered_json;

// Stands for an infinite time, which JSON cannot hold. A null would pass many a `<=`.
inline constexpr double kInfiniteMs = 1e9;
inline constexpr double kNeverMs = std::numeric_limits<double>::infinity();

inline double to_ms(Duration duration) {
  return std::chrono::duration<double, std::milli>(duration).count();
}
inline double to_seconds(Duration duration) { return to_ms(duration) / 1000; }

// `per_host` adds every host's own figures.
Summary summarise(const Report& report, bool per_host = false);

// Whether every machine reported, and nothing healthy was refused, lost, violated or crashed.
bool clean(const Summary& summary);

// One figure a line, for people.
std::string format_summary(const Summary& summary);

// Three decimals are plenty, and keep the line short.
double rounded(double value);

}  // namespace hearsay::bench
