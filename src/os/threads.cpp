#include "os/threads.hpp"

#include <sched.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <cmath>
#include <csignal>
#include <memory>
#include <tuple>

namespace hearsay::os {
namespace {

constexpr std::size_t kSmallStackBytes = 1 << 20;

class BlockedSignals {
 public:
  BlockedSignals() {
    sigset_t blocked;
    sigfillset(&blocked);
    // These go to the thread that caused them. Blocked, they would kill the process without running
    // the program's crash handlers.
    for (const int fault : {SIGSEGV, SIGBUS, SIGFPE, SIGILL}) sigdelset(&blocked, fault);
    pthread_sigmask(SIG_BLOCK, &blocked, &before_);
  }
  ~BlockedSignals() { pthread_sigmask(SIG_SETMASK, &before_, nullptr); }

 private:
  sigset_t before_{};
};

}  // namespace

std::thread start_thread(const char* name, std::function<void()> body) {
  const BlockedSignals inherited_by_the_thread;
  return std::thread([name, body = std::move(body)] {
    pthread_setname_np(pthread_self(), name);
    body();
  });
}

int start_detached(const char* name, std::function<void()> body) {
  using Job = std::pair<const char*, std::function<void()>>;
  auto job = std::make_unique<Job>(name, std::move(body));
  const auto run = [](void* argument) -> void* {
    const std::unique_ptr<Job> own(static_cast<Job*>(argument));
    pthread_setname_np(pthread_self(), own->first);
    own->second();
    return nullptr;
  };
  pthread_attr_t attributes;
  pthread_attr_init(&attributes);
  pthread_attr_setdetachstate(&attributes, PTHREAD_CREATE_DETACHED);
  pthread_attr_setstacksize(&attributes, kSmallStackBytes);
  const BlockedSignals inherited_by_the_thread;
  pthread_t thread{};
  const int error = pthread_create(&thread, &attributes, run, job.get());
  pthread_attr_destroy(&attributes);
  if (error == 0) std::ignore = job.release();
  return error;
}

void outrank_workers(std::size_t workers) {
  constexpr double kWeightOfAStep = 1.25;  // See sched(7).
  thread_local int own_choice = 0;
  const double steps = std::log(static_cast<double>(workers) + 1) / std::log(kWeightOfAStep);
  int nice = -std::clamp(static_cast<int>(std::ceil(steps)), 10, 20);
  if (nice == own_choice || getpriority(PRIO_PROCESS, 0) != own_choice ||
      (own_choice == 0 && sched_getscheduler(0) != SCHED_OTHER)) {
    return;
  }
  // `RLIMIT_NICE` may allow only part of the way.
  while (setpriority(PRIO_PROCESS, 0, nice) != 0) {
    if (++nice >= own_choice) return;
  }
  own_choice = nice;
  const sched_param ordinary{};
  sched_setscheduler(0, SCHED_OTHER | SCHED_RESET_ON_FORK, &ordinary);
}

unsigned core_count() {
  cpu_set_t allowed;
  if (sched_getaffinity(0, sizeof allowed, &allowed) != 0)
    return CPU_SETSIZE;  // It has more than fit the set.
  return static_cast<unsigned>(CPU_COUNT(&allowed));
}

}  // namespace hearsay::os
