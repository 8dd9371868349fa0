#include "client/observer.hpp"

#include "client/finder.hpp"

namespace hearsay {
namespace {

constexpr Time kLongestFirstWait = 2 * kSecond;

void await_holders(Observer& observer, Time deadline) {
  const auto is_awaited = [](const Freshest& one) { return one.coverage.doubt == Doubt::awaited; };
  for (Time pause = 10 * kMillisecond;
       std::ranges::any_of(observer.freshest_all(), is_awaited) && os::now() < deadline;
       pause += pause / 2)
    os::sleep_until(std::min(os::now() + pause, deadline));
}

}  // namespace

Result<std::unique_ptr<Observer>> Observer::open(const ObserverOptions& options) {
  const auto finder = Finder::at(options.fleet);
  if (!finder) return fail(finder.error());
  const Time deadline = os::time_after(options.timeout);
  const auto agent =
      os::retry_until(deadline, Errc::no_agent, [&] { return finder->agent(options.machine); });
  if (!agent) return fail(agent.error());
  auto observer = std::make_unique<ViewObserver>(*agent);
  if (options.awaits_holders)
    await_holders(*observer, std::min(deadline, os::now() + kLongestFirstWait));
  return observer;
}

}  // namespace hearsay
