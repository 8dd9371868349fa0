// Draws faults from a seed, and does them to a local fleet.
#pragma once

#include <fstream>
#include <random>

#include "driver/local_fleet.hpp"
#include "fleet/keys.hpp"

namespace hearsay::chaos {

// Kinds of fault. Combine with `|`.
enum FaultKind : std::uint16_t {
  kWorkerFaults = 1,   // Kills, closes and pauses.
  kAgentFaults = 2,    // Kills, stops and pauses.
  kMachineFaults = 4,  // Pauses, and reboots with the disk kept, wiped or rolled back.
  kLinkFaults = 8,     // Cuts one way and both, refusals, resets, slow links and splits.
  // These four must cost workers that are not part of the change nothing.
  kFleetChanges = 16,
  kKeyRotations = 32,
  kRollingRestarts = 64,
  kMistakes = 128,        // Clones beside their originals, and fleet files that must be refused.
  kClones = 256,          // A machine is cut off, and a clone takes its place for a while.
  kRollingReboots = 512,  // Each as soon as `--safe-to-stop` allows it.
  kReplacements = 1024,  // A machine is retired, and its disk goes when `--safe-to-stop` allows it.
  kBlackouts = 2048,     // Every machine reboots at once.
  kFullDisks = 4096,
  kWideOutages = 8192,  // A third of the machines, or 60%, lose power together.
  // Further machines and workers come, move and go by themselves. It does not mix with edits.
  kJoins = 16384,
  // Agents hand over to standbys, or those end first. With `kAgentFaults`, either may be killed.
  kStandbys = 32768,
};
inline constexpr unsigned kHarmfulFaults = kWorkerFaults | kAgentFaults | kMachineFaults |
                                           kLinkFaults | kClones | kRollingReboots | kReplacements |
                                           kBlackouts | kFullDisks | kWideOutages | kJoins;

// A seed fixes the order of the faults and their targets, but not how processes are scheduled.
class Faults {
 public:
  // Writes what it does to faults.log in the fleet's record.
  Faults(LocalFleet& fleet, unsigned kinds, std::uint64_t seed, Duration mean_gap,
         Duration longest);

  // Whatever is drawn, adds a machine as soon after the delay as no key is being rotated.
  void outgrow_mesh_after(Duration delay);
  // Whether the fleet began as a mesh, and every agent had time to take up a grid before `finish`.
  [[nodiscard]] bool outgrew_mesh() const { return outgrew_mesh_; }

  // Retired machines that were allowed to stop, and those that never were.
  [[nodiscard]] std::size_t machines_discarded() const { return machines_discarded_; }
  [[nodiscard]] std::size_t machines_stuck() const { return machines_stuck_; }

  [[nodiscard]] std::size_t hand_overs() const { return hand_overs_; }

  // Does what is due. Call it often.
  void step();
  // Completes the changes under way, and heals everything.
  void finish();
  // Recovers the fleet if more disks than its record must bear are lost and not yet admitted
  // again, and an agent has advised that. Says whether it did.
  bool recover_if_advised();

  [[nodiscard]] std::size_t count() const { return count_; }
  [[nodiscard]] const std::set<Word>& changed_workers() const { return changed_workers_; }
  [[nodiscard]] const std::multimap<Word, Span>& replaced() const { return replaced_; }
  [[nodiscard]] const std::map<Word, Micros>& retired_at() const { return retired_at_; }

 private:
  // A worker that opens with `join`.
  struct Lodger {
    std::string name;
    MachineId host = 0;
    std::optional<WorkerId> id = {};  // Once an agent has told.
  };

  void hurt_worker();
  void hurt_agent();
  void hurt_machine();
  void hurt_link();
  void split_fleet();
  void restart_next_agent();
  void succeed_agent();
  void change_fleet();
  void rotate_key();
  void start_clone();
  void clone_across_cut();
  void ship_bad_file();
  void reboot_next_machine();
  void replace_machine();
  void black_out();
  void lose_many_machines();
  void fill_disk();
  void churn_workers();
  void churn_machines();

  void learn_ids();
  void move_lodger(WorkerId key, bool takes_over);
  void bury_the_dead();
  void await_leaving(MachineId machine, const std::shared_ptr<Process>& command);
  MachineId any_host();
  void run_clone(MachineId machine, Duration duration);
  void hurt(Service& service, const std::string& name);
  void hand_out_keys(std::vector<std::vector<Key>> steps);
  void edit_fleet(const std::function<void(Fleet&)>& change);
  void grow_fleet();
  void add_machine(Fleet& fleet);
  void add_worker(Fleet& fleet, MachineId machine);
  void move_worker(Fleet& fleet, WorkerEntry& worker, MachineId target);
  void retire_machine(Fleet& fleet, MachineEntry& machine);
  // Has each machine do something, at a random time between the two delays from now.
  void stagger(Duration from, Duration to, const std::function<void(MachineId)>& action);
  void break_for(Duration duration, MachineId from, MachineId to, const Conditions& conditions);
  void when_safe_to_stop(MachineId machine, Deadline give_up_at,
                         const std::function<void(bool is_safe)>& then);
  void when_standing_by(MachineId machine, const std::function<void()>& then);
  void log(const std::string& text);

  std::size_t below(std::size_t limit) { return random_() % limit; }
  Duration any_duration();
  MachineId any_machine();

  LocalFleet& fleet_;
  std::mt19937_64 random_;
  Duration mean_gap_;
  Duration longest_;
  std::vector<void (Faults::*)()> menu_;
  std::ofstream log_;
  Deadline next_fault_;
  std::multimap<Deadline, std::function<void()>> planned_;
  std::size_t count_ = 0;
  std::set<Word> changed_workers_;
  std::multimap<Word, Span> replaced_;
  std::map<Word, Micros> retired_at_;
  std::set<MachineId> lost_disks_;
  MachineId next_restart_ = 0;
  Deadline restart_done_;
  bool may_kill_agents_ = false;
  std::size_t hand_overs_ = 0;
  std::optional<Process> clone_;
  MachineId next_reboot_ = 0;
  // The commands that give up dead machines, by when each is due. The first may be running.
  std::multimap<Deadline, std::vector<std::string>> burials_;
  std::optional<Process> burying_;
  bool in_upkeep_ = false;  // The operator works on one machine at a time.
  bool replacement_is_due_ = false;
  std::optional<Process> asking_;
  std::size_t machines_discarded_ = 0;
  std::size_t machines_stuck_ = 0;
  bool rotating_ = false;
  Deadline grow_at_ = kNever;
  bool growing_ = false;
  bool outgrew_mesh_ = false;
  Key key_{};
  std::map<WorkerId, Lodger> lodgers_;  // By their keys among a host's workers.
  WorkerId lodgers_made_ = 0;
  std::vector<MachineId> joiners_;  // Those that stay, the oldest first.
  Deadline learn_at_;
  Deadline next_loss_;
};

}  // namespace hearsay::chaos
