// Opens the worker of `send` or `receive`.
#pragma once

#include <algorithm>
#include <hearsay/worker.hpp>

#include "cli/failure.hpp"
#include "fleet/units.hpp"

namespace hearsay::cli {

// Waits for the agent, since `hearsay up &` may have come just before. After a second it says
// why it is waiting, or gives up if the command's own `timeout` is no longer than that.
inline std::unique_ptr<Worker> open_worker(WorkerOptions options, std::optional<Duration> timeout) {
  constexpr Duration kQuietWait = std::chrono::seconds(1);
  const Duration rest = std::min(timeout.value_or(options.timeout), options.timeout) - kQuietWait;
  options.timeout = kQuietWait;
  auto worker = Worker::open(options);
  if (worker || worker.error().code != Errc::no_agent || rest <= Duration{}) {
    return must(std::move(worker));
  }
  warn("waiting " + format_duration(rest) + " more: " + worker.error().message());
  options.timeout = rest;
  return must(Worker::open(options));
}

}  // namespace hearsay::cli
