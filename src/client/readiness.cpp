#include "client/readiness.hpp"

namespace hearsay {
namespace {

// The agent takes the reasons first and rings afterwards, so a ring can land after the bell was
// silenced, and leave no trace in the mailbox. A fruitless call therefore silences it again, but
// only this often: the call that ends a batch, or one in a busy loop, then costs no system call.
constexpr Time kStrayRingTime = 50 * kMicrosecond;

std::uint32_t reasons_for(unsigned interest) {
  constexpr unsigned kByOutcomes = kFlush | kWatchedOutcomes;
  return ((interest & ~kByOutcomes) | ((interest & kByOutcomes) != 0 ? kOutcomes : 0))
         << kWakeByBell;
}

}  // namespace

Result<Readiness> Readiness::open(const std::filesystem::path& bell_file) {
  auto bell = os::Bell::open(bell_file);
  if (!bell) return fail(bell.error());
  auto alarm = os::Alarm::make();
  if (!alarm) return fail(alarm.error());
  auto poller = os::Poller::make();
  if (!poller) return fail(poller.error());
  for (const int fd : {bell->fd(), alarm->fd()}) {
    if (const auto added = poller->add(fd, EPOLLIN, 0); !added) return fail(added.error());
  }
  return Readiness(std::move(*bell), std::move(*alarm), std::move(*poller));
}

void Readiness::set_interest(unsigned interest, MailboxHeader& header) {
  interest &= kWakeArrivals | kOutcomes | kRoom | kFlush | kWatchedOutcomes;
  if (const unsigned dropped = reasons_for(interest_) & ~reasons_for(interest)) {
    header.worker_waits_for.fetch_and(~dropped);
  }
  interest_ = interest;
  in_use_ = true;
}

void Readiness::update(Endpoint& endpoint, MailboxHeader& header, Time now, bool made_progress) {
  const bool alarm_due = is_alarm_due(now);
  if (alarm_due) {
    alarm_at_ = now + kLifeEvery;
    alarm_.set(alarm_at_);
  }
  if (endpoint.ready(interest_) == 0) {
    const std::uint32_t reasons = reasons_for(interest_);
    const bool asked = (header.worker_waits_for.load() & reasons) == reasons;
    const bool maybe_stray = alarm_due || (!made_progress && now - silenced_at_ >= kStrayRingTime);
    if (asked && !rung_ && !maybe_stray) return;
    bell_.silence();
    rung_ = false;
    silenced_at_ = now;
    header.worker_waits_for.fetch_or(reasons);
    std::atomic_thread_fence(std::memory_order_seq_cst);
    if (endpoint.ready(interest_) == 0) return;
  }
  if (!std::exchange(rung_, true)) bell_.ring();
}

}  // namespace hearsay
