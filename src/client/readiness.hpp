// The descriptor behind `Worker::fd`.
#pragma once

#include "client/endpoint.hpp"
#include "os/bell.hpp"
#include "os/poller.hpp"

namespace hearsay {

// An idle worker shows life this often.
inline constexpr Time kLifeEvery = 100 * kMillisecond;

// An epoll set of the worker's bell and an alarm. After every call either the bell is readable,
// or nothing of interest holds and the agent has been asked to ring when something does.
class Readiness {
 public:
  static Result<Readiness> open(const std::filesystem::path& bell);

  [[nodiscard]] int fd() const { return poller_.fd(); }
  // Until the program asks for the descriptor, nothing needs updating.
  [[nodiscard]] bool in_use() const { return in_use_; }
  void set_interest(unsigned interest, MailboxHeader& header);
  // Putting the alarm off a little early spares a busy program its wake-up.
  [[nodiscard]] bool is_alarm_due(Time now) const { return now >= alarm_at_ - kLifeEvery / 10; }
  // After each call. `made_progress` if it sent or received, and so was not a wasted wake-up.
  void update(Endpoint& endpoint, MailboxHeader& header, Time now, bool made_progress);
  // Leaves the descriptor readable for good, so that a loop makes the call that fails.
  void end(Time now) const { alarm_.set(now); }

 private:
  Readiness(os::Bell bell, os::Alarm alarm, os::Poller poller)
      : bell_(std::move(bell)), alarm_(std::move(alarm)), poller_(std::move(poller)) {}

  os::Bell bell_;
  os::Alarm alarm_;
  os::Poller poller_;
  unsigned interest_ = 0;
  bool in_use_ = false;
  bool rung_ = false;  // By this process, since the bell was last silenced.
  Time silenced_at_ = 0;
  Time alarm_at_ = 0;
};

}  // namespace hearsay
