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
  // As `hearsay fleet recover` does.
  void recover_on(std::size_t machine) {
    rig.computers[machine].agent()->use_record(
        [](RecordService& record) { EXPECT_TRUE(record.recover()); });
  }
  bool is_safe_to_stop(std::size_t machine) {
    const Computer& computer = rig.computers[machine];
    const MachineEntry& entry = *computer.in_force().machine(computer.machine());
    if (computer.fleet.machine(entry.id)->retired && (!entry.retired || entry.witness))
      return false;
    return rig.computers[machine].serving() && metrics(machine).copies_lacking == 0 &&
           metrics(machine).copies_awaited == 0 && metrics(machine).pledges_awaited == 0;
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
