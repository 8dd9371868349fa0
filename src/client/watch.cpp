#include "client/watch.hpp"

#include "client/view_reader.hpp"
#include "os/clock.hpp"
#include "os/poller.hpp"

namespace hearsay {
namespace {

// The agent does not know its watchers, so they poll.
constexpr Time kPollEvery = 25 * kMillisecond;

class ViewWatch final : public Watch {
 public:
  ViewWatch(MappedView view, os::Alarm alarm, std::function<void()> show_life)
      : view_(std::move(view)),
        alarm_(std::move(alarm)),
        show_life_(std::move(show_life)),
        cursor_(reader().changes_end()) {
    alarm_.set(os::now());
  }

  std::optional<Change> try_next() override {
    if (origin_.forked()) return std::nullopt;
    if (show_life_) show_life_();
    const Time now = os::now();
    if (view_.follow(now)) {
      cursor_ = reader().changes_end();
      return Change{.kind = Change::Kind::missed};
    }
    auto change = reader().next_change(cursor_, view_.view().time_at(now));
    if (!change && now >= alarm_at_) {
      alarm_at_ = now + kPollEvery;
      alarm_.set(alarm_at_);
    }
    return change;
  }

  Result<Change> next(Deadline deadline) override {
    if (origin_.forked()) return fail(Errc::forked);
    for (;;) {
      if (const auto change = try_next()) return *change;
      if (Clock::now() >= deadline) return fail(Errc::timed_out);
      os::sleep_until(std::min(alarm_at_, os::to_time(deadline)));
      pthread_testcancel();  // No `close` ends this wait.
    }
  }

  [[nodiscard]] int fd() const override { return origin_.forked() ? -1 : alarm_.fd(); }

 private:
  [[nodiscard]] ViewReader reader() const { return {view_.view(), nullptr}; }

  os::Origin origin_;
  MappedView view_;
  os::Alarm alarm_;
  std::function<void()> show_life_;
  std::uint64_t cursor_;
  Time alarm_at_ = 0;
};

}  // namespace

Result<std::unique_ptr<Watch>> make_watch(MappedView view, std::function<void()> show_life) {
  auto alarm = os::Alarm::make();
  if (!alarm) return fail(alarm.error());
  return std::make_unique<ViewWatch>(std::move(view), std::move(*alarm), std::move(show_life));
}

}  // namespace hearsay
