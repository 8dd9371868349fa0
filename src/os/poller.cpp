#include "os/poller.hpp"

#include <sys/timerfd.h>

#include "os/clock.hpp"

namespace hearsay::os {

Result<Poller> Poller::make() {
  Descriptor epoll([] { return epoll_create1(EPOLL_CLOEXEC); });
  if (!epoll) return refused("make", "an epoll set");
  return Poller(std::move(epoll));
}

Result<> Poller::add(int fd, std::uint32_t events, std::uint64_t token) const {
  epoll_event event{.events = events, .data = {.u64 = token}};
  if (epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, fd, &event) == 0) return {};
  return refused("add to", "an epoll set");
}

void Poller::change(int fd, std::uint32_t events, std::uint64_t token) const {
  epoll_event event{.events = events, .data = {.u64 = token}};
  epoll_ctl(epoll_.get(), EPOLL_CTL_MOD, fd, &event);
}

void Poller::remove(int fd) const { epoll_ctl(epoll_.get(), EPOLL_CTL_DEL, fd, nullptr); }

Result<std::span<epoll_event>> Poller::wait(std::span<epoll_event> events, Time timeout) const {
  const timespec limit = to_timespec(std::max<Time>(timeout, 0));
  const int count = epoll_pwait2(epoll_.get(), events.data(), static_cast<int>(events.size()),
                                 timeout == kEndOfTime ? nullptr : &limit, nullptr);
  if (count < 0 && errno != EINTR) return refused("call", "epoll_pwait2, which needs Linux 5.11");
  return events.first(static_cast<std::size_t>(std::max(count, 0)));
}

Result<Alarm> Alarm::make() {
  Descriptor timer([] { return timerfd_create(CLOCK_BOOTTIME, TFD_CLOEXEC | TFD_NONBLOCK); });
  if (!timer) return refused("make", "a timer");
  return Alarm(std::move(timer));
}

void Alarm::set(Time instant) const {
  const itimerspec once{.it_value = to_timespec(instant)};
  timerfd_settime(timer_.get(), TFD_TIMER_ABSTIME, &once, nullptr);
}

}  // namespace hearsay::os
