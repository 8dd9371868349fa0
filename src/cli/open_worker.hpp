// Opens the worker whose name a command borrows.
#pragma once

#include <algorithm>
#include <hearsay/worker.hpp>

#include "cli/failure.hpp"
#include "cli/table.hpp"
#include "client/admission.hpp"
#include "fleet/units.hpp"

namespace hearsay::cli {

// Waits for the agent, since `hearsay up &` may have come just before. After a second it says
// why it is waiting, or gives up if the command's own `timeout` is no longer than that.
inline std::unique_ptr<Worker> open_worker(WorkerOptions options, Role role,
                                           std::optional<Duration> timeout) {
  constexpr Duration kQuietWait = std::chrono::seconds(1);
  const Duration rest = std::min(timeout.value_or(options.timeout), options.timeout) - kQuietWait;
  options.timeout = kQuietWait;
  options.inherit = Inherit::leave;
  auto worker = open_in_role(options, role);
  if (worker || worker.error().code != Errc::no_agent || rest <= Duration{}) {
    return must(std::move(worker));
  }
  warn("waiting " + format_duration(rest) + " more: " + worker.error().message());
  options.timeout = rest;
  return must(open_in_role(options, role));
}

// Returns this incarnation's outcomes. Those of earlier ones are only mentioned, since they are for
// the program whose name the command has borrowed.
inline std::vector<Outcome> own_outcomes(Worker& worker) {
  std::vector<Outcome> outcomes = worker.outcomes();
  const std::size_t inherited = std::erase_if(outcomes, [&](const Outcome& outcome) {
    return outcome.first.incarnation != worker.incarnation();
  });
  if (inherited != 0) {
    warn("earlier incarnations left " + counted(inherited, "range") +
         " of failed messages, which the next program to open this worker will be given");
  }
  return outcomes;
}

}  // namespace hearsay::cli
