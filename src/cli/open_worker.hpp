// Opens the worker whose name a command borrows.
#pragma once

#include <algorithm>
#include <hearsay/worker.hpp>

#include "cli/failure.hpp"
#include "cli/table.hpp"
#include "cli/view.hpp"
#include "client/admission.hpp"
#include "fleet/units.hpp"
#include "os/clock.hpp"

namespace hearsay::cli {

// Waits for the agent, since `hearsay up &` may have come just before. After a second it says
// why it is waiting, or gives up if the command's own `timeout` is no longer than that.
template <class Attempt>
auto await_agent(std::optional<Duration> timeout, Attempt attempt) {
  constexpr Duration kQuietWait = std::chrono::seconds(1);
  const Duration rest = timeout.value_or(WorkerOptions{}.timeout) - kQuietWait;
  auto result = attempt(kQuietWait);
  if (result || result.error().code != Errc::no_agent || rest <= Duration{}) {
    return must(std::move(result));
  }
  warn("waiting " + format_duration(rest) + " more: " + result.error().message());
  return must(attempt(rest));
}

// For a command whose timeout is for messages, and may be hours.
inline Duration wait_for_agent(std::optional<Duration> timeout) {
  return std::min(timeout.value_or(Duration::max()), WorkerOptions{}.timeout);
}

// Those of the agent that the worker would open on.
inline Names names_for(const std::string& fleet, const std::string& worker,
                       std::optional<Duration> timeout) {
  const Finder finder = must(Finder::at(fleet));
  const auto find_home = [&](Duration wait) {
    return os::retry_until(os::time_after(wait), Errc::no_agent,
                           [&] { return finder.home_of(worker); });
  };
  return {finder, await_agent(timeout, find_home)};
}

inline std::unique_ptr<Worker> open_worker(WorkerOptions options, Role role,
                                           std::optional<Duration> timeout) {
  return await_agent(timeout, [&](Duration wait) {
    options.timeout = wait;
    return open_in_role(options, role);
  });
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
