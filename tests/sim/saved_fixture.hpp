// Machines that lose power and disks, for tests of promise 8.
#pragma once

#include "protocol/record/record_service.hpp"
#include "sim/published_fixture.hpp"

namespace hearsay::sim {

class Saved : public Published {
 protected:
  using Published::Published;
  const Metrics& metrics(std::size_t machine) { return rig.computers[machine].agent()->metrics(); }
  void boot(std::size_t machine) {
    rig.computers[machine].power_on();
    ASSERT_TRUE(rig.computers[machine].start_agent());
  }
  void await_serving(std::size_t machine) {
    ASSERT_TRUE(rig.run_until([&] { return rig.computers[machine].serving(); }, 5 * kSecond));
  }
  void replace_disk(std::size_t machine, CopyFile::Image image = {}) {
    cut_power(machine);
    rig.computers[machine].disk.copies.replace(std::move(image));
  }
  bool is_safe_to_stop(std::size_t machine) {
    const Computer& computer = rig.computers[machine];
    if (!computer.serving()) return false;
    const auto is_retired_by = [&](const Fleet& fleet) {
      return fleet.machine(computer.machine())->retired;
    };
    if (is_retired_by(computer.fleet) &&
        (!is_retired_by(computer.in_force()) || metrics(machine).copies_kept != 0))
      return false;
    return metrics(machine).copies_lacking == 0 && metrics(machine).copies_awaited == 0;
  }
  // The worker's last version stays unsaved, and it is told why.
  void expect_save_held_up(WorkerId worker, StateObstacle obstacle) {
    EXPECT_FALSE(is_copied_within(worker, 5 * kSecond));
    EXPECT_EQ(name(rig.endpoint(worker).state().impasse().obstacle), name(obstacle));
  }
  // As `hearsay fleet recover` does.
  void recover_on(std::size_t machine) {
    rig.computers[machine].agent()->use_record(
        [](RecordService& record) { EXPECT_TRUE(record.recover()); });
  }
  void install(const Fleet& fleet) {
    for (Computer& computer : rig.computers) computer.install(fleet);
  }
  void publish_all() {
    for (WorkerId q = 0; q < static_cast<WorkerId>(rig.workers.size()); ++q)
      publish_and_wait(q, text_of(q, kLargest));
  }
  void expect_all(std::size_t asker) {
    for (WorkerId q = 0; q < static_cast<WorkerId>(rig.workers.size()); ++q)
      EXPECT_TRUE(as_text(fetch(asker, q).bytes) == text_of(q, kLargest)) << "w" << q;
  }
};

}  // namespace hearsay::sim
