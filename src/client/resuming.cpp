#include "client/resuming.hpp"

#include <hearsay/worker.hpp>

#include "base/error.hpp"
#include "os/clock.hpp"

namespace hearsay {

Result<State> Worker::resume(Deadline deadline) {
  const WorkerId self = id();
  std::optional<StateObstacle> obstacle;
  const auto attempt = [&]() -> Result<State> {
    Result<std::optional<State>> state =
        snapshot(deadline, {std::span(&self, 1)}).and_then([](const auto& one) {
          return one->next();
        });
    if (!state) return fail(state.error());
    if (is_sure(**state)) return std::move(**state);
    if ((*state)->obstacle == StateObstacle::kept_as_log)
      return fail(Errc::incompatible, std::string(explain(StateObstacle::kept_as_log)));
    obstacle = (*state)->out_of_reach ? (*state)->obstacle : StateObstacle::set_out_of_reach;
    return fail(Errc::timed_out);
  };
  Result<State> state = os::retry_until(os::to_time(deadline), Errc::timed_out, attempt);
  if (state || state.error().code != Errc::timed_out || !obstacle) return state;
  return fail(Errc::timed_out, "the deadline passed before the saved state was certain, since " +
                                   std::string(explain(*obstacle)));
}

}  // namespace hearsay
