// The processes that this one forks. They die with it, however it ends.
#pragma once

#include <functional>
#include <hearsay/types.hpp>
#include <map>
#include <memory>

#include "spawn/process.hpp"

namespace hearsay::bench {

enum class Role : std::uint8_t { agent, worker, asker, host };

// For a process with one thread.
class Children {
 public:
  Children() = default;
  Children(const Children&) = delete;
  Children& operator=(const Children&) = delete;
  // Kills those that are left.
  ~Children();

  // The child ends when `body` returns. What it throws is printed after `name`.
  pid_t spawn(Role role, std::string name, const std::function<void()>& body);

  // A child that ends by a signal sent from here has not crashed.
  void signal(pid_t pid, int number);
  void signal(Role role, int number);
  // Takes note of those that have ended.
  void reap();
  // For a child that has been told to end.
  void await(pid_t pid);
  // Waits for all of a role to end, and kills those that miss the deadline, as crashed.
  void await(Role role, Deadline deadline);

  [[nodiscard]] bool is_running(pid_t pid) const { return living_.contains(pid); }
  [[nodiscard]] std::size_t running(Role role) const;
  // Those that failed, or were killed by something else.
  [[nodiscard]] std::uint32_t crashes() const { return crashes_; }
  // Of the living and the ended together.
  [[nodiscard]] double cpu_seconds(Role role) const;
  // The part of that which was in the kernel.
  [[nodiscard]] double kernel_seconds(Role role, const std::function<void()>& meanwhile) const;
  // How long the threads of the living have waited for a core, all together.
  [[nodiscard]] double queued_seconds(Role role, const std::function<void()>& meanwhile) const;
  // The highest resident size of any that has ended.
  [[nodiscard]] double peak_mib(Role role) const;

 private:
  struct Child {
    Role role;
    std::string name;
    std::unique_ptr<Process> process;
    int last_signal = 0;
  };
  struct Spent {
    double cpu_seconds = 0;
    double kernel_seconds = 0;
    double peak_mib = 0;
  };

  void reap(pid_t pid);
  [[nodiscard]] std::vector<pid_t> living(Role role) const;

  std::map<pid_t, Child> living_;
  std::map<Role, Spent> spent_;
  std::uint32_t crashes_ = 0;
};

// After this, SIGINT and SIGTERM make `check_interrupt` throw, so that destructors clean up.
void catch_interrupts();
void check_interrupt();

}  // namespace hearsay::bench
