// One simulated computer, and the agent that may be running on it.
#pragma once

#include <map>
#include <memory>
#include <set>

#include "ipc/view.hpp"
#include "protocol/node.hpp"
#include "protocol/tuning/tuning.hpp"
#include "sim/world/as_logs.hpp"
#include "sim/world/disk.hpp"
#include "sim/world/memory.hpp"
#include "sim/world/network.hpp"
#include "sim/world/processor.hpp"

namespace hearsay::sim {

class AgentProcess;

class Computer {
 public:
  // It starts powered, with an empty disk and no agent.
  Computer(Timeline& world_timeline, Network& world_network, MachineId id, Fleet fleet_file);
  ~Computer();

  [[nodiscard]] MachineId machine() const { return station.machine; }
  [[nodiscard]] std::size_t index() const { return station.index; }
  [[nodiscard]] Time system_time() const { return clocks.monotonic(timeline.now()); }
  // As its view and its workers count time.
  [[nodiscard]] Time now() const;
  // Nothing until an agent has made it.
  [[nodiscard]] std::optional<View> view() const;
  // Its agent runs, has its numbers, and is not paused.
  [[nodiscard]] bool serving() const;

  // What its agent last had in force in this boot, or else its file.
  [[nodiscard]] const Fleet& in_force() const;

  void power_on();
  // The worker processes must have been ended first.
  void power_off();

  [[nodiscard]] AgentProcess* agent() const { return agent_.get(); }
  Result<> start_agent();
  void stop_agent();
  // It stops once the fleet has routed round it, which ends in `on_exit`.
  void ask_agent_to_stop();
  void kill_agent();
  void pause_agent(bool paused);
  void install(Fleet fleet_file);
  // Something has happened that ends the agent's wait.
  void wake_agent(std::optional<std::uint8_t> ring = kRingOfAnyone);

  Timeline& timeline;
  Network& network;
  Station station;
  Clocks clocks;
  Disk disk;
  Processor processor;
  Fleet fleet;                          // Its file.
  std::vector<std::byte> given_record;  // If it has joined by itself.
  bool is_ordered_to_leave = false;
  bool vouches_for_copies = false;  // Its operator does, for the next start.
  unsigned cores = 1;
  double busy_cores = 0;  // With other work than the agent's.
  Tuning tuning;
  // What its agent may still allocate there. Nothing that is released comes back.
  std::size_t run_folder_room = SIZE_MAX;
  bool lacks_room_for_names = false;       // So the fleet in force stays behind the record.
  std::optional<std::int64_t> spill_room;  // On its disk. What is discarded comes back.
  bool lacks_descriptors = false;          // So no spill can be opened.
  std::size_t spill_bytes_read = 0;
  std::shared_ptr<StatesByHead> states_by_head;  // Only if all is kept as logs.

  std::uint64_t boot_id = 0;
  bool is_agent_dying = false;  // For `on_step`: it did not finish that step.
  std::shared_ptr<Mapping> view_file;
  std::shared_ptr<Mapping> state_file;
  std::shared_ptr<Mapping> log_room_file;
  std::map<std::uint64_t, Fleet> name_files;  // By digest.
  mutable std::set<AskId> asked_rows;         // In the FIFO through which clients ask for rows.
  std::map<WorkerId, std::shared_ptr<Mapping>> mailbox_files;
  // The workers whose lock is held, each with the way to wake its holder.
  std::map<WorkerId, std::function<void()>> locks;

  // True times.
  Time booted_at = 0;
  Time agent_started_at = 0;
  Time fleet_read_at = 0;  // When its agent last put one in force.
  // No agent has read the file since it was installed.
  bool has_unread_fleet = false;
  Rings rings;

  // After each batch of calls into the node, also one that the agent did not survive.
  std::function<void()> on_step = [] {};
  // The agent ended by itself: with its failure, or with nothing if it was doomed.
  std::function<void(std::optional<Error>)> on_exit = [](const std::optional<Error>&) {};
  std::function<void(std::string_view)> on_log = [](std::string_view) {};
  // Before its agent is handed bytes.
  std::function<void(const Voice&, std::size_t bytes)> on_heard = [](const Voice&, std::size_t) {};
  // Each agent's figures, just before it ends.
  std::function<void(const Metrics&)> on_metrics = [](const Metrics&) {};

 private:
  void step();
  void sample_cpu();

  std::unique_ptr<AgentProcess> agent_;
  Alarm alarm_;
  bool stopping_ = false;
  Time sampled_at_ = 0;
  Processor sampled_;
};

WorkerId subject_of(const CopyFile::Block& block);
// Whether a power loss now would leave that version, or a later one, on the computer.
bool has_synced(const Computer& computer, WorkerId subject, Stamp stamp);

}  // namespace hearsay::sim
