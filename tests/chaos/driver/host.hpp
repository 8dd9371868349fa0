// Keeps one machine's agent and recording workers running, and hurts them on request.
#pragma once

#include <map>
#include <set>

#include "client/load_options.hpp"
#include "fleet/fleet.hpp"
#include "record/journal.hpp"
#include "spawn/process.hpp"

namespace hearsay::chaos {

// One program of a machine, which is started again whenever it is not running.
class Service {
 public:
  Service(Journal& journal, Resident identity, std::vector<std::string> command,
          std::filesystem::path log);

  // Reaps it, starts it if it is due, and now and then records its peak memory.
  void tend(bool may_start);
  // Sends the signal, and keeps the program down for a time after it ends. SIGKILL is waited for.
  void end(int signal, Duration down_for = {});
  void pause(Duration duration);
  // Wakes it if it is paused, and lets it start if it is down.
  void heal();
  void signal(int number);
  // A second agent, which takes the place of the first if that is stopped or killed by `signal`.
  // False if there is one already, or if the first is not `server`, which has the machine's lock.
  bool start_standby(pid_t server);
  void end_standby(int signal);

  [[nodiscard]] bool has_standby() const { return standby_ != nullptr; }
  [[nodiscard]] bool running() const { return process_ != nullptr; }
  // It has exited as an agent does whose machine is removed.
  [[nodiscard]] bool has_left() const { return has_left_; }
  [[nodiscard]] Process::Usage usage() const {
    return process_ ? process_->usage() : Process::Usage{};
  }

  std::vector<std::string> environment;  // For its next start.
  bool may_fail = false;                 // An exit with an error is then not a defect.
  bool may_be_superseded = false;        // Nor is an exit for that reason.

 private:
  void measure();
  void reap();
  bool judge(int status);
  [[nodiscard]] std::unique_ptr<Process> spawn(const std::vector<std::string>& command) const;

  Journal& journal_;
  Resident resident_;
  std::vector<std::string> command_;
  std::filesystem::path log_;
  std::unique_ptr<Process> process_;
  std::unique_ptr<Process> standby_;
  Duration down_for_{};
  Deadline starts_at_;
  Deadline wakes_at_ = kNever;
  Deadline measured_at_;
  bool has_left_ = false;
};

inline constexpr Duration kForever = std::chrono::hours(24 * 365);

struct HostOptions {
  std::filesystem::path fleet;
  std::string machine;
  std::filesystem::path record;  // For journals and logs. No fault may touch it.
  LoadOptions load;
  // The workers that get a recording client. By default all do.
  std::optional<std::set<WorkerId>> recorded = {};
  // Added to a worker's bound, for the memory of the program around the library.
  std::uint64_t program_bytes = 0;
  // If not 0, the state folder is a file system of this size. Call `enter_private_mounts` first.
  std::uint64_t disk_bytes = 0;
  // If not empty, the machine is in no file, and joins with these further arguments.
  std::vector<std::string> join = {};
};

enum class Disk : std::uint8_t { kept, wiped, rolled_back };

class Host {
 public:
  explicit Host(HostOptions options);
  Host(const Host&) = delete;
  ~Host();

  // Reads the fleet file again. Workers that are no longer this machine's are not started again.
  void follow_fleet();
  // Runs a worker that opens with `join`. `key` is its place in `workers`.
  void lodge(WorkerId key, const std::string& name, bool takes_over);
  void unplace(WorkerId key) { placed_.erase(key); }
  // Its agent is not started again.
  void retire() { retired_ = true; }
  // Orders it to leave the fleet. Its agent is started again only until it has.
  void leave() { is_leaving_ = true; }
  void tend();
  void heal();

  // Kills everything and empties the run folder, as a power loss does.
  void reboot(Disk disk, Duration down_for = {});
  void pause(Duration duration);
  // Copies the state folder, for `Disk::rolled_back`.
  void back_up();
  // Takes all of its free room for a time. It must have `disk_bytes`.
  void fill_disk(Duration duration);
  // Keeps its agent running though it is retired, until `discard` takes it and its disk away.
  void hand_on_copies() { is_handing_on_ = true; }
  void discard();

  // From now on no worker is started, and those that run are asked to finish.
  void end_load() { load_ended_ = true; }
  [[nodiscard]] bool workers_running() const;

  [[nodiscard]] Journal& journal() { return journal_; }
  [[nodiscard]] Service& agent() { return *agent_; }
  [[nodiscard]] std::map<WorkerId, Service>& workers() { return workers_; }
  [[nodiscard]] const std::filesystem::path& state_folder() const { return state_folder_; }
  [[nodiscard]] const std::filesystem::path& run_folder() const { return run_folder_; }

 private:
  void for_each_service(const std::function<void(Service&)>& action);
  void empty_disk();
  void place(WorkerId key, const std::string& name, std::vector<std::string> more);
  void tend_disk();

  HostOptions options_;
  Journal journal_;
  std::filesystem::path state_folder_;
  std::filesystem::path run_folder_;
  std::optional<Service> agent_;
  std::map<WorkerId, Service> workers_;
  std::set<WorkerId> placed_;
  MachineId id_ = 0;
  std::uint64_t worker_bytes_ = 0;
  Deadline full_until_;
  bool is_handing_on_ = false;
  bool is_gone_ = false;  // It is retired, and its agent has ended.
  bool is_leaving_ = false;
  bool retired_ = false;
  bool load_ended_ = false;
};

}  // namespace hearsay::chaos
