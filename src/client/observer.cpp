#include "client/observer.hpp"

#include "client/finder.hpp"

namespace hearsay {

Result<std::unique_ptr<Observer>> Observer::open(const ObserverOptions& options) {
  const auto finder = Finder::at(options.fleet);
  if (!finder) return fail(finder.error());
  const auto agent = os::retry_until(os::time_after(options.timeout), Errc::no_agent,
                                     [&] { return finder->agent(options.machine); });
  if (!agent) return fail(agent.error());
  return std::make_unique<ViewObserver>(*agent);
}

}  // namespace hearsay
