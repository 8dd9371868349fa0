// The agent's event loop. It is made, run and ended on one thread.
#pragma once

#include <set>

#include "agent/metrics_port.hpp"
#include "agent/preparation.hpp"
#include "agent/spinning.hpp"
#include "agent/system_host.hpp"

namespace hearsay::agent {

class Loop final : public FileEvents {
 public:
  // Closes the ports, and waits only so long for threads that are stuck. The folders stay locked
  // for as long as a write to them is under way.
  struct End {
    void operator()(Loop* loop) const;
  };

  // Fails as `Agent::start` does.
  static Result<std::unique_ptr<Loop, End>> start(const AgentOptions& options, Preparation prepared,
                                                  const std::shared_ptr<LoopQueue>& queue);

  // Until `stopping` is set and the queue is woken, and the fleet has routed round this machine.
  // Or until the agent fails.
  Result<> run(const std::atomic<bool>& stopping);

 private:
  struct Parts;

  Loop(Parts& parts, const AgentOptions& options, const std::shared_ptr<LoopQueue>& queue);
  Result<> listen_and_start(Preparation& prepared);
  Result<std::span<epoll_event>> await_events(const Wait& wait);
  Result<> take_input(const Wait& wait);
  bool has_stopped(Time now);
  void count_refused_files();
  void follow_own_entry();
  void move_listener();
  void move_metrics(bool must_leave);

  void on_fleet_file(Result<LoadedFleet> loaded) override;
  void on_fleet_file_read(Time wall_time) override;
  void on_recovery_order() override;
  void on_leave_order(bool stands) override;
  void on_key_file(const Result<std::vector<Key>>& keys) override;
  void on_run_folder_removed() override;
  void on_cpu_sample(CpuSample sample) override;
  void refuse_file(std::string_view kind, const Error& error);
  void accept_file(std::string_view kind);

  MachineFolders folders_;
  const std::shared_ptr<LoopQueue> queue_;
  const os::Poller everything_;
  const os::Poller without_links_;
  const os::Alarm alarm_;
  MachineEntry machine_;
  Log log_;
  Resolver resolver_;
  SystemHost host_;
  std::unique_ptr<MetricsPort> metrics_port_;
  std::unique_ptr<FileWatcher> file_watcher_;
  std::unique_ptr<Scout> scout_;   // If the machine joined by itself.
  std::filesystem::path novelty_;  // The mark that `init` may have left, until there is a record.

  std::array<epoll_event, 256> events_{};
  Time alarm_at_ = kEndOfTime;  // Until its event is taken.
  Time move_listener_at_ = kEndOfTime;
  Time move_metrics_at_ = kEndOfTime;
  std::optional<Time> stopping_since_;
  std::optional<Time> withdrawn_at_;
  bool is_leaving_ = false;
  bool has_blamed_disk_ = false;
  std::set<std::string_view> refused_files_;  // By kind.
  Time reload_at_ = kEndOfTime;
  Time file_read_at_ = 0;  // By the wall clock, until clients have been told that it is judged.
  Spinning spinning_;
  std::size_t outranked_ = 0;
  Time sampled_at_ = 0;
  Time cpu_time_ = 0;  // This thread's, by then.
  Time spun_for_ = 0;  // Since then.
  std::optional<Error> failure_;
};

}  // namespace hearsay::agent
