#include "client/resuming.hpp"

#include <fmt/core.h>

#include "client/log_owner.hpp"

namespace hearsay {
namespace {

constexpr Time kFirstRest = kMillisecond;
constexpr Time kLongestRest = 25 * kMillisecond;

// Looks the worker's state up until the answer is sure.
class Resumption final : public StateStream {
 public:
  explicit Resumption(Worker& worker) : worker_(worker), self_(worker.id()) {}

  Result<std::optional<State>> next(Deadline deadline) override {
    if (is_over_) return std::nullopt;
    WaitLimit limit(deadline, LogOwner::are_waits_short(worker_), os::now());
    for (;;) {
      if (os::now() >= look_at_) {
        Result<std::optional<State>> state = look(deadline);
        if (!state && state.error().code == Errc::timed_out && doubt_ != StateObstacle::none) break;
        if (!state || *state) return state;
      }
      if (limit.has_passed(os::now())) break;
      os::sleep_until(std::min(look_at_, limit.until()));
    }
    return fail(Errc::timed_out, explain_uncertainty(doubt_));
  }

 private:
  // Nothing if the answer is unsure.
  Result<std::optional<State>> look(Deadline deadline) {
    if (!lookup_) {
      auto made = worker_.snapshot(kNever, {std::span(&self_, 1)});
      if (!made) return fail(made.error());
      lookup_ = std::move(*made);
    }
    Result<std::optional<State>> state = lookup_->next(deadline);
    if (!state && state.error().code == Errc::timed_out) return state;
    lookup_.reset();
    if (!state) return state;
    doubt_ = doubt_about(**state);
    is_over_ = doubt_ == StateObstacle::none;
    if (is_over_) return state;
    if (doubt_ == StateObstacle::kept_as_log)
      return fail(Errc::incompatible, std::string(explain(doubt_)));
    look_at_ = os::now() + std::exchange(rest_, std::min(2 * rest_, kLongestRest));
    return std::nullopt;
  }

  Worker& worker_;
  const WorkerId self_;
  std::unique_ptr<StateStream> lookup_;
  StateObstacle doubt_ = StateObstacle::none;  // Of the last answer.
  Time look_at_ = kLongAgo;
  Time rest_ = kFirstRest;
  bool is_over_ = false;
};

}  // namespace

std::string explain_uncertainty(StateObstacle doubt) {
  return fmt::format("the deadline passed before the saved state was certain ({}), since {}",
                     name(doubt), explain(doubt));
}

Result<std::unique_ptr<StateStream>> begin_resume(Worker& worker) {
  return std::make_unique<Resumption>(worker);
}

Result<State> Worker::resume(Deadline deadline) {
  return Resumption(*this).next(deadline).map(
      [](std::optional<State>&& state) { return std::move(*state); });
}

}  // namespace hearsay
