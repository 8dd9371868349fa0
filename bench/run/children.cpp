#include "bench/run/children.hpp"

#include <fmt/format.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <filesystem>
#include <fstream>
#include <sstream>
#include <thread>

#include "bench/load/failure.hpp"

namespace hearsay::bench {
namespace {

volatile std::sig_atomic_t interrupted = 0;

double to_seconds(const timeval& time) {
  return static_cast<double>(time.tv_sec) + static_cast<double>(time.tv_usec) / 1e6;
}

}  // namespace

// All at once, since waiting for thousands in turn is slow.
Children::~Children() {
  for (const auto& [pid, child] : living_) child.process->signal(SIGKILL);
}

pid_t Children::spawn(Role role, std::string name, const std::function<void()>& body) {
  // Ctrl-C reaches the whole process group, but it is the parent that ends the children.
  auto process = std::make_unique<Process>(
      [&] {
        body();
        return 0;
      },
      ProcessOptions{.keep_descriptors = true, .ignored_signal = SIGINT, .name = name});
  const pid_t pid = process->pid();
  living_.emplace(pid, Child{role, std::move(name), std::move(process)});
  return pid;
}

void Children::signal(pid_t pid, int number) {
  const auto child = living_.find(pid);
  if (child == living_.end()) return;
  child->second.last_signal = number;
  child->second.process->signal(number);
}

void Children::signal(Role role, int number) {
  for (const auto& [pid, child] : living_) {
    if (child.role == role) signal(pid, number);
  }
}

void Children::reap() {
  // With thousands of children, one call that finds none ended saves a call for each.
  siginfo_t ended{};
  if (waitid(P_ALL, 0, &ended, WEXITED | WNOHANG | WNOWAIT) < 0 || ended.si_pid == 0) return;
  for (auto child = living_.begin(); child != living_.end();) reap((child++)->first);
}

void Children::await(pid_t pid) {
  if (!living_.contains(pid)) return;
  living_.at(pid).process->wait();
  reap(pid);
}

void Children::await(Role role, Deadline deadline) {
  for (reap(); running(role) > 0 && Clock::now() < deadline; reap()) {
    check_interrupt();
    std::this_thread::sleep_for(std::chrono::milliseconds(10));
  }
  for (auto next = living_.begin(); next != living_.end();) {
    const auto& [pid, child] = *next++;
    if (child.role != role) continue;
    child.process->signal(SIGKILL);
    await(pid);
  }
}

void Children::reap(pid_t pid) {
  const auto& [role, name, process, last_signal] = living_.at(pid);
  if (!process->poll()) return;
  const int status = process->wait();
  const rusage& usage = process->spent();

  Spent& spent = spent_[role];
  spent.cpu_seconds += to_seconds(usage.ru_utime) + to_seconds(usage.ru_stime);
  spent.kernel_seconds += to_seconds(usage.ru_stime);
  spent.peak_mib = std::max(spent.peak_mib, static_cast<double>(usage.ru_maxrss) / 1024);
  if (WIFSIGNALED(status) && WTERMSIG(status) != last_signal) {
    fmt::print(stderr, "{}: ended by signal {}\n", name, WTERMSIG(status));
    ++crashes_;
  } else if (WIFEXITED(status) && WEXITSTATUS(status) != 0) {
    ++crashes_;
  }
  living_.erase(pid);
}

std::size_t Children::running(Role role) const {
  return static_cast<std::size_t>(
      std::ranges::count_if(living_, [&](const auto& entry) { return entry.second.role == role; }));
}

double Children::cpu_seconds(Role role) const {
  double seconds = spent_.contains(role) ? spent_.at(role).cpu_seconds : 0;
  for (const auto& [pid, child] : living_) {
    clockid_t clock = 0;
    timespec time{};
    if (child.role == role && clock_getcpuclockid(pid, &clock) == 0 &&
        clock_gettime(clock, &time) == 0) {
      seconds += static_cast<double>(time.tv_sec) + static_cast<double>(time.tv_nsec) / 1e9;
    }
  }
  return seconds;
}

std::vector<pid_t> Children::living(Role role) const {
  std::vector<pid_t> pids;
  for (const auto& [pid, child] : living_) {
    if (child.role == role) pids.push_back(pid);
  }
  return pids;
}

// As proc(5) describes it: `stime` is the thirteenth field after the name.
double Children::kernel_seconds(Role role, const std::function<void()>& meanwhile) const {
  double seconds = spent_.contains(role) ? spent_.at(role).kernel_seconds : 0;
  for (const pid_t pid : living(role)) {
    meanwhile();
    std::string word;
    std::getline(std::ifstream(fmt::format("/proc/{}/stat", pid)), word);
    std::istringstream fields(word.substr(word.rfind(')') + 1));
    for (int skipped = 0; skipped < 12; ++skipped) fields >> word;
    double ticks = 0;
    fields >> ticks;
    seconds += ticks / static_cast<double>(sysconf(_SC_CLK_TCK));
  }
  return seconds;
}

double Children::queued_seconds(Role role, const std::function<void()>& meanwhile) const {
  double seconds = 0;
  for (const pid_t pid : living(role)) {
    meanwhile();
    std::error_code gone;
    using Threads = std::filesystem::directory_iterator;
    for (Threads thread(fmt::format("/proc/{}/task", pid), gone); thread != Threads();
         thread.increment(gone)) {
      double running_ns = 0;
      double queued_ns = 0;
      std::ifstream(thread->path() / "schedstat") >> running_ns >> queued_ns;
      seconds += queued_ns / 1e9;
    }
  }
  return seconds;
}

double Children::peak_mib(Role role) const {
  return spent_.contains(role) ? spent_.at(role).peak_mib : 0;
}

void catch_interrupts() {
  for (const int number : {SIGINT, SIGTERM}) std::signal(number, [](int) { interrupted = 1; });
}

void check_interrupt() {
  if (interrupted != 0) throw Failure("interrupted");
}

}  // namespace hearsay::bench
