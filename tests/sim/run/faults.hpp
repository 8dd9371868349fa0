// Everything that goes wrong. Each fault undoes itself after a while, or when all is healed.
#pragma once

#include "sim/run/cluster.hpp"

namespace hearsay::sim {

class Faults {
 public:
  explicit Faults(Cluster& cluster);

  // Strikes again and again until `heal`.
  void begin();
  void heal();
  // Whether a retired machine has gone that agents may rightly miss, or was only just written off.
  [[nodiscard]] bool is_write_off_due() const;
  // After the heal: gives agents the time to ask for write-offs, and to act on them.
  void await_write_offs();
  // Does what the manual says of a stuck record. False if the faults give no cause for that.
  bool rescue_record();

 private:
#define HEARSAY_DECLARE(name, weight) void name();
  HEARSAY_FAULTS(HEARSAY_DECLARE)
#undef HEARSAY_DECLARE

  // A retired machine that has gone for good, and has not been written off.
  struct Gone {
    Time retired_at = 0;
    // Agents may miss it only once this many disks have been lost since then.
    std::size_t disks_that_know = 0;
  };

  // From a blink to longer than any timeout.
  Time any_duration() { return random_.spread(5 * kMillisecond, 8 * kSecond); }
  // One that is not scrapped. The last one is often struck again.
  Computer& any_computer();
  Program& any_program();
  void undo_after(Time delay, std::function<void()> undo);
  // Raises a count for a while.
  void raise(int& count, Time duration);
  void spoil(Peace& peace, Time duration);

  void spoil_disk(const Computer& computer, int& count);
  void burden(WorkerId worker);
  void cut(const Computer& from, const Computer& to, Time duration);
  void restart_after(Computer& computer, Time downtime);
  void power_cycle(Computer& computer, Time downtime);
  static bool is_safe_to_stop(const Computer& computer);
  void reboot_in_turn(std::size_t index, bool empties_disks);
  // By one or a few, unless a `count` is given.
  void grow(std::int64_t count = 0);
  void retire(const std::vector<Computer*>& leaving);
  static bool has_handed_over(const Computer& computer);
  // Scraps a retired computer once that is safe, or when its time is up.
  void scrap_by(Computer& computer, Time retired_at, Time deadline,
                const std::function<void()>& then);
  [[nodiscard]] bool may_be_missed(const Gone& gone) const;
  // Says whether it `is_meant` for any that is gone.
  bool write_off(const std::function<bool(MachineId)>& is_meant);
  [[nodiscard]] bool cannot_know_of_leaving(const Computer& adviser, MachineId gone);
  void read_log(const Computer& adviser, std::string_view line);
  void freeze_agent(Computer& computer, Time duration);
  // Sends the changed fleet file to every computer, each at its own time. Calls `then` after the
  // last has it.
  void publish(const std::function<void()>& then);
  void deliver(Computer& computer, const Fleet& file);
  bool complete(const Fleet& file);
  void await_record(const std::shared_ptr<const Fleet>& file, const std::function<void()>& then);
  void publish_change_to(WorkerId worker);
  [[nodiscard]] WorkerEntry* any_worker_entry();
  [[nodiscard]] std::vector<MachineEntry*> active_machines();

  Cluster& cluster_;
  Timeline& timeline_;
  Random& random_;
  Network& network_;
  Health& health_;
  bool healed_ = false;
  Time healed_at_ = 0;
  std::map<MachineId, Gone> gone_;
  Time written_off_at_ = kLongAgo;
  // The latest entry when an agent said that too many disks are lost, or that a small fleet waits.
  std::optional<EntryNumber> stuck_at_;
  std::optional<EntryNumber> size_doubted_at_;
  bool has_recovered_ = false;
  std::set<MachineId> in_growths_way_;  // By an agent's log.
  std::map<std::uint64_t, std::function<void()>> undos_;
  std::uint64_t undo_count_ = 0;
  std::size_t last_struck_ = 0;
  std::size_t workers_added_ = 0;
  std::uint64_t files_published_ = 0;
  std::map<std::size_t, std::uint64_t> file_versions_;
  std::map<std::size_t, Time> no_file_until_;  // By computer.
  Time reset_at_ = -kSecond;
  bool cloned_ = false;
  bool rolling_ = false;
  bool changing_machines_ = false;
};

}  // namespace hearsay::sim
