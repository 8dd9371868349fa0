// Promise 7 amid other machines' faults: a message that was confirmed is `delivered`, unless its
// receiver's machine is lost before it could say so.
#include <gtest/gtest.h>

#include "sim/world/rig.hpp"

namespace hearsay::sim::bystanders_test {
namespace {

// Every machine has one worker, and is short of CPU. Faults strike one machine after another.
class AmidFaults : public testing::Test {
 protected:
  static constexpr WorkerId kMachines = 36;
  static constexpr Time kOutage = 8 * kSecond;  // Longer than `delivery_timeout`.

  void SetUp() override {
    ASSERT_TRUE(rig.boot(20 * kSecond));
    rig.run_for(4 * kSecond);
    for (Computer& computer : rig.computers) {
      computer.processor.thousandths = 150;
      if (computer.index() % 4 == 0) rig.starve(computer, 50);
    }
  }

  void run_for(Time span) {
    const auto step = [&] {
      for (WorkerId worker = 0; worker < kMachines; ++worker) work(worker);
      return false;
    };
    rig.run_until(step, span, 4 * kMillisecond);
  }

  void strike() {
    const auto machine = static_cast<WorkerId>(random_.between(3, kMachines - 1));
    Computer& computer = rig.computers[machine];
    if (!rig.workers[machine]) return;
    if (random_.one_in(2)) {
      computer.kill_agent();
      ASSERT_TRUE(computer.start_agent());
      restarted_at_[machine] = now();
      return;
    }
    rig.workers[machine].reset();
    computer.power_off();
    lost_at_[machine] = now();
    rig.timeline.after(kOutage, [this, &computer, machine] {
      computer.power_on();
      ASSERT_TRUE(computer.start_agent());
      starting_[machine] = std::make_unique<WorkerProcess>(computer, machine);
    });
  }

  Rig rig{make_fleet(kMachines, kMachines)};
  std::size_t delivered = 0;
  // Of those that were confirmed and yet failed: how long their receiver's machine ran on.
  std::vector<Time> unheard_for;

 private:
  [[nodiscard]] Time now() const { return rig.timeline.now(); }

  void work(WorkerId worker) {
    if (starting_[worker] && starting_[worker]->try_open())
      rig.workers[worker] = std::move(starting_[worker]);
    if (!rig.workers[worker]) return;
    std::ignore = rig.send(worker, static_cast<WorkerId>(random_.below(kMachines)), {});
    while (const Result<Message> message = rig.receive(worker))
      confirmed_at_[{message->sender, worker, message->id.incarnation, message->id.number}] = now();
    for (const auto& [first, last, fate] : rig.endpoint(worker).ledger().outcomes()) {
      for (std::uint64_t number = first.number; number <= last.number; ++number) {
        const auto found =
            confirmed_at_.extract({worker, first.receiver, first.incarnation, number});
        if (found) judge(worker, first.receiver, found.mapped(), fate);
      }
    }
  }

  void judge(WorkerId sender, WorkerId receiver, Time confirmed_at, Fate fate) {
    if (fate == Fate::delivered) {
      ++delivered;
      return;
    }
    EXPECT_EQ(fate, Fate::unknown);
    ASSERT_GE(lost_at_[receiver], confirmed_at) << sender << " to " << receiver;
    // A new agent must first find its way, and then ask or be asked.
    if (std::max(restarted_at_[sender], restarted_at_[receiver]) < confirmed_at)
      unheard_for.push_back(lost_at_[receiver] - confirmed_at);
  }

  Random random_{1};
  std::array<std::unique_ptr<WorkerProcess>, kMachines> starting_;
  std::array<Time, kMachines> lost_at_{};
  std::array<Time, kMachines> restarted_at_{};
  std::map<std::tuple<WorkerId, WorkerId, Incarnation, std::uint64_t>, Time> confirmed_at_;
};

TEST_F(AmidFaults, AConfirmedMessageIsUnknownOnlyIfItsMachineIsLostSoonAfter) {
  for (int fault = 0; fault < 30; ++fault) {
    strike();
    run_for(kSecond / 2);
  }
  run_for(kOutage);
  EXPECT_GT(delivered, 100'000U);
  ASSERT_FALSE(unheard_for.empty());
  EXPECT_LT(std::ranges::max(unheard_for), kSecond);
}

}  // namespace
}  // namespace hearsay::sim::bystanders_test
