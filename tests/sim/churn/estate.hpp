// The computers of a fleet that an autoscaler runs, and their supervisors. No file is ever edited.
#pragma once

#include "sim/checks/records.hpp"
#include "sim/checks/tally.hpp"

namespace hearsay::sim {

class Estate {
 public:
  Estate(std::uint64_t seed, bool late_stays, Tally& tally, const LogTuning& logs = {});

  // These three keep trying until they are done.
  void add_machine() { join(fmt::format("j{}", ++names_used_)); }
  void order_to_leave(Computer& computer) { computer.is_ordered_to_leave = true; }
  void start_agent(Computer& computer, Time delay);

  void cut_power(Computer& computer);
  void restore_power(Computer& computer);
  void scrap(Computer& computer);
  // It comes back with an empty or an old one.
  void lose_disk(Computer& computer, Time downtime);
  // After that time one of the two is scrapped.
  void clone(Computer& original, Time duration);
  void write_off_the_dead();
  void vouch_for_small_fleet();
  // Counts one more disk as lost, if the record and every set survive that.
  bool may_lose_disk_of(const Computer& computer);
  [[nodiscard]] bool is_scrapped(const Computer& computer) const {
    return scrapped_.contains(computer.index());
  }
  // Whether any computer that is not scrapped has that id.
  [[nodiscard]] bool runs(MachineId machine) const;
  // Those that are neither scrapped nor leaving.
  [[nodiscard]] std::vector<Computer*> staying();
  // The latest that any agent has had.
  [[nodiscard]] const FleetRecord& record() const { return record_; }
  // Whether it has no machines but those that stay, and none is about to join.
  [[nodiscard]] Complaint unsettled();

  Site site;
  const bool loses_disks = site.timeline.random.one_in(2);
  const std::size_t least_machines = loses_disks ? 5 : 1;
  bool has_bad_disks = false;  // On which an agent may fail to start.
  Settings settings = small_settings();
  std::function<void(Computer&)> before_power_loss;
  std::function<void(const Computer&)> after_step;
  std::vector<Time> disks_lost_at;
  std::size_t fewest_in_service = SIZE_MAX;  // That any record has had.

 private:
  Computer& add_computer(MachineId machine, const Fleet& file);
  [[nodiscard]] bool has_twin(const Computer& computer) const;
  [[nodiscard]] bool is_needed_by_a_set(MachineId dead) const;
  [[nodiscard]] bool is_repaired();
  void join(const std::string& name);
  void on_exit(Computer& computer, const std::optional<Error>& failure);

  Tally& tally_;
  Tuning tuning_;
  Records records_{site};
  FleetRecord record_;
  std::set<std::size_t> scrapped_;
  std::set<MachineId> lost_;  // Disks, since all was last repaired.
  std::set<std::string> joining_;
  std::size_t names_used_ = 0;
  Time vouch_at_ = 0;
};

}  // namespace hearsay::sim
