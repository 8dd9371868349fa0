// Preloaded into every process of a fleet, this makes time pass SLOW_CLOCKS times more slowly, so
// that each core stands in for so many. It covers the calls by which these programs read clocks and
// wait. CPU times stay real.
#include <dlfcn.h>
#include <linux/futex.h>
#include <poll.h>
#include <pthread.h>
#include <sched.h>
#include <sys/epoll.h>
#include <sys/syscall.h>
#include <sys/timerfd.h>
#include <unistd.h>

#include <array>
#include <cstdarg>
#include <cstdlib>
#include <utility>

#include "os/clock.hpp"

namespace {

using hearsay::kEndOfTime;
using hearsay::kSecond;
using hearsay::Time;
using hearsay::os::read_clock;
using hearsay::os::to_timespec;

// Added to the slowed wall clock, which would otherwise show a year that agents take for unset.
constexpr std::time_t kWallClockStart = 1'750'000'000;

Time setting(const char* name, Time otherwise) {
  const char* text = std::getenv(name);
  return text != nullptr ? std::strtoll(text, nullptr, 10) : otherwise;
}

Time factor() {
  static const Time value = std::max<Time>(setting("SLOW_CLOCKS", 1), 1);
  return value;
}

// The monotonic clock runs from zero, so the same scaling serves for instants and for spans.
timespec to_real(const timespec& slowed) {
  if (slowed.tv_sec >= kEndOfTime / kSecond / factor() - 1) return to_timespec(kEndOfTime);
  return to_timespec((slowed.tv_sec * kSecond + slowed.tv_nsec) * factor());
}

int to_real(int milliseconds) {
  return static_cast<int>(std::clamp<Time>(milliseconds * factor(), -1, INT32_MAX));
}

// Makes this thread's work since the last call take as much slowed time as it would on its share of
// a core, so that a busy agent cannot borrow the others' CPU. Returns how long it slept.
Time pay_for_cpu() {
  static const Time percent = setting("SLOW_CLOCKS_AGENT_PERCENT", 0);
  if (percent <= 0) return 0;
  // Like a kernel's quota, this lets a short burst through.
  constexpr Time kBurst = hearsay::kMillisecond;
  thread_local Time used = read_clock(CLOCK_THREAD_CPUTIME_ID);
  thread_local Time paid_until = 0;
  thread_local Time last_call = read_clock(CLOCK_MONOTONIC);
  const Time before = std::exchange(used, read_clock(CLOCK_THREAD_CPUTIME_ID));
  const Time now = read_clock(CLOCK_MONOTONIC);
  paid_until =
      std::max(paid_until, std::exchange(last_call, now)) + (used - before) * 100 / percent;
  const Time owed = paid_until - kBurst - now;
  if (owed <= 0) return 0;
  const timespec span = to_timespec(owed);
  nanosleep(&span, nullptr);
  return owed;
}

}  // namespace

#define NEXT(function) \
  static const auto next = reinterpret_cast<decltype(&(function))>(dlsym(RTLD_NEXT, #function))

extern "C" {

int clock_gettime(clockid_t clock, timespec* time) {
  NEXT(clock_gettime);
  const int result = next(clock, time);
  if (clock == CLOCK_BOOTTIME || clock == CLOCK_MONOTONIC || clock == CLOCK_MONOTONIC_COARSE ||
      clock == CLOCK_REALTIME)
    *time = to_timespec((time->tv_sec * kSecond + time->tv_nsec) / factor());
  if (clock == CLOCK_REALTIME) time->tv_sec += kWallClockStart;
  return result;
}

int clock_nanosleep(clockid_t clock, int flags, const timespec* time, timespec* left) {
  NEXT(clock_nanosleep);
  const timespec real = to_real(*time);
  if (left != nullptr) *left = {};
  return next(clock, flags, &real, nullptr);
}

int nanosleep(const timespec* span, timespec* left) {
  NEXT(nanosleep);
  const timespec real = to_real(*span);
  if (left != nullptr) *left = {};
  return next(&real, nullptr);
}

int poll(pollfd* descriptors, nfds_t count, int milliseconds) {
  NEXT(poll);
  return next(descriptors, count, to_real(milliseconds));
}

int epoll_wait(int poller, epoll_event* events, int most, int milliseconds) {
  NEXT(epoll_wait);
  return next(poller, events, most, to_real(milliseconds));
}

int epoll_pwait2(int poller, epoll_event* events, int most, const timespec* span,
                 const sigset_t* mask) {
  NEXT(epoll_pwait2);
  const Time slept = pay_for_cpu();
  if (span == nullptr) return next(poller, events, most, nullptr, mask);
  const Time left = std::max<Time>(span->tv_sec * kSecond + span->tv_nsec - slept, 0);
  const timespec real = to_real(to_timespec(left));
  return next(poller, events, most, &real, mask);
}

int timerfd_settime(int timer, int flags, const itimerspec* setting, itimerspec* old) {
  NEXT(timerfd_settime);
  const itimerspec real{to_real(setting->it_interval), to_real(setting->it_value)};
  return next(timer, flags, &real, old);
}

int pthread_cond_clockwait(pthread_cond_t* condition, pthread_mutex_t* mutex, clockid_t clock,
                           const timespec* until) {
  NEXT(pthread_cond_clockwait);
  const timespec real = to_real(*until);
  return next(condition, mutex, clock, &real);
}

long syscall(long number, ...) {
  NEXT(syscall);
  std::array<long, 6> arguments{};
  va_list list;
  va_start(list, number);
  for (long& argument : arguments) argument = va_arg(list, long);
  va_end(list);
  timespec real{};
  auto& [word, operation, value, until, other_word, bits] = arguments;
  if (number == SYS_futex && (operation & FUTEX_CMD_MASK) == FUTEX_WAIT_BITSET && until != 0) {
    real = to_real(*reinterpret_cast<const timespec*>(until));
    until = reinterpret_cast<long>(&real);
  }
  return next(number, word, operation, value, until, other_word, bits);
}

// An agent sets its frame rate by the cores that it finds, which should be those of one machine.
int sched_getaffinity(pid_t, std::size_t size, cpu_set_t* cores) {
  CPU_ZERO_S(size, cores);
  for (Time core = 0; core < setting("SLOW_CLOCKS_CORES", 2); ++core) CPU_SET_S(core, size, cores);
  return 0;
}

// The host's idle time is not that of any one machine, so agents must not take it for their own.
[[gnu::constructor]] static void leave_no_cpu_spare() {
  setenv("HEARSAY_TUNING", "busy_share=0,throttled_busy_share=0", 0);
}

}  // extern "C"
