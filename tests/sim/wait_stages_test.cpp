// A delay is planted in each stage of a message's wait, and the trace must put it there.
#include <gtest/gtest.h>

#include "ipc/wait_board.hpp"
#include "sim/world/rig.hpp"

namespace hearsay::sim::wait_stages_test {
namespace {

using enum WaitStage;

constexpr Time kStep = 100 * kMicrosecond;

Fleet fleet_without_spills(std::size_t machines) {
  Fleet fleet = make_fleet(machines, 2 * machines);
  fleet.settings.spill_quota = 0;
  return fleet;
}

// Worker 0 sends to worker 1 so seldom that every message is timed. Two others keep the agents
// busy with messages the other way. The clocks are hours apart, and drift.
class WaitStages : public testing::TestWithParam<int> {
 protected:
  explicit WaitStages(std::size_t machines = 3) : rig(fleet_without_spills(machines)) {
    for (Computer& computer : rig.computers) {
      const auto index = static_cast<Time>(computer.index());
      computer.clocks = {.origin = (index * 7 % 5 + 1) * 4000 * kSecond,
                         .drift_ppm = index % 2 == 0 ? -30 : 30};
    }
  }

  void boot() {
    for (Computer& computer : rig.computers) computer.cores = 8;  // So that frames go at once.
    ASSERT_TRUE(rig.boot());
    pass(4 * kSecond);
  }
  void boot_with_relay() {
    boot();
    rig.cut(rig.computers[0], rig.computers[1]);
    pass(5 * kSecond);
  }

  void pass(Time span) {
    for (const Time end = rig.timeline.now() + span; rig.timeline.now() < end;) {
      if (++steps_ % 10 == 0) std::ignore = rig.send(4, 3, as_bytes("meanwhile"));
      while (rig.receive(3)) {
      }
      for (; queued_ < waits_.size() + rig.endpoint(1).stats().unread; ++queued_)
        until_queued += rig.timeline.now() - sent_at_.at(queued_);
      while (is_reading && read()) {
      }
      rig.run_for(kStep);
    }
  }
  void send(std::size_t bytes = 100) {
    sent_at_.push_back(rig.timeline.now());
    ASSERT_TRUE(rig.send(0, 1, std::vector<std::byte>(bytes)));
  }
  bool read() {
    if (!rig.receive(1)) return false;
    waits_.push_back(rig.timeline.now() - sent_at_.at(waits_.size()));
    return true;
  }
  // Sends forty messages, each with `hold(true)` just before it and `hold(false)` a while after.
  void plant(const std::function<void(bool)>& hold) {
    for (int count = 0; count < 40; ++count) {
      hold(true);
      send();
      pass(delay());
      hold(false);
      pass(400 * kMillisecond + count * kStep);
    }
  }
  void plant_pause(int machine) {
    plant([&](bool holds) { rig.computers[machine].pause_agent(holds); });
  }
  void add_delay(int first, int second, Time more) {
    rig.network.path(rig.computers[first].station, rig.computers[second].station).extra_delay =
        more;
    rig.network.path(rig.computers[second].station, rig.computers[first].station).extra_delay =
        more;
  }

  static Time delay() { return GetParam() * kMillisecond; }
  [[nodiscard]] double mean(Time sum) const { return seconds(sum) / std::ssize(waits_); }
  [[nodiscard]] double true_wait() const { return mean(std::reduce(waits_.begin(), waits_.end())); }
  // The mean of each stage, once their sum has been checked against the truth.
  ByStage<double> traced() {
    const WaitTable table = waits_read_here(*rig.computers[1].view());
    EXPECT_EQ(waits_.size(), sent_at_.size());
    EXPECT_EQ(table.messages(), waits_.size());
    const ByStage<double> stages = table.stages_between(0, 1);
    EXPECT_NEAR(stages.total(), true_wait(), true_wait() / 10);
    return stages;
  }
  void expect_in(WaitStage stage, double planted = seconds(delay())) {
    EXPECT_NEAR(traced()[stage], planted, planted / 10) << testing::PrintToString(traced());
  }

  Rig rig;
  bool is_reading = true;
  Time until_queued = 0;  // The sum for all messages.

 private:
  std::vector<Time> sent_at_;
  std::vector<Time> waits_;
  std::size_t queued_ = 0;
  std::size_t steps_ = 0;
};

TEST_P(WaitStages, InTheSendBuffer) {
  boot();
  plant_pause(0);
  expect_in(buffer);
}

TEST_P(WaitStages, OnEachWire) {
  boot_with_relay();
  add_delay(0, 2, delay());
  add_delay(2, 1, 2 * delay());
  pass(5 * kSecond);
  plant([](bool) {});
  expect_in(wire, 3 * seconds(delay()));
}

TEST_P(WaitStages, OnAWireThatIsSlowOneWay) {
  boot();
  rig.network.path(rig.computers[0].station, rig.computers[1].station).extra_delay = 10 * delay();
  rig.network.path(rig.computers[0].station, rig.computers[2].station).extra_delay = 10 * delay();
  pass(3 * kSecond);
  plant([](bool) {});
  expect_in(wire, 10 * seconds(delay()));
}

TEST_P(WaitStages, AtARelay) {
  boot_with_relay();
  plant_pause(2);
  expect_in(relay_input);
}

TEST_P(WaitStages, AmongArrivals) {
  boot();
  plant_pause(1);
  expect_in(arrivals);
}

TEST_P(WaitStages, ForARepair) {
  boot();
  plant([&](bool holds) {
    rig.network.tamper = nullptr;
    if (holds) rig.lose_records(Record::segment, &rig.computers[0]);
  });
  EXPECT_GT(true_wait(), seconds(delay()));
  expect_in(repair, true_wait());
}

// Of two messages, the second waits until the first is acknowledged.
TEST_P(WaitStages, ForAWindow) {
  for (Computer& computer : rig.computers) {
    TransportTuning& tuning = computer.tuning.transport;
    tuning.small_window = tuning.largest_window = tuning.least_window;
  }
  boot();
  add_delay(0, 1, delay());
  pass(5 * kSecond);
  for (int count = 0; count < 40; ++count) {
    send(2100);
    pass(kMillisecond);
    send();
    pass(30 * delay());
  }
  EXPECT_GT(true_wait(), 1.8 * seconds(delay()));
  expect_in(window, true_wait() - seconds(delay()));
}

TEST_P(WaitStages, UntilTheReaderRuns) {
  boot();
  plant([&](bool holds) {
    is_reading = !holds;
    rig.idle_worker = holds ? std::optional<WorkerId>(1) : std::nullopt;
  });
  expect_in(reader, true_wait() - mean(until_queued));
}

TEST_P(WaitStages, InTheQueueOfAReaderThatRuns) {
  boot();
  plant([&](bool holds) { is_reading = !holds; });
  const ByStage<double> stages = traced();
  // A worker shows life once a millisecond, so that much may count as the time until it ran.
  EXPECT_LT(stages[reader], 0.001);
  const double planted = true_wait() - mean(until_queued);
  EXPECT_NEAR(stages[reader] + stages[queue], planted, planted / 10);
}

struct WaitStagesAtAFullQueue : WaitStages {};

TEST_F(WaitStagesAtAFullQueue, ForRoom) {
  boot();
  is_reading = false;
  const std::size_t ring = rig.computers[1].view()->header->geometry.inbox_bytes;
  const std::size_t bytes = rig.computers[1].fleet.settings.max_message_bytes;
  for (std::size_t count = 0; count < ring / bytes + 2; ++count) {
    send(bytes);
    pass(50 * kMillisecond);
  }
  for (int count = 0; count < 60; ++count) {
    read();
    send(bytes);
    pass(50 * kMillisecond);
  }
  is_reading = true;
  pass(kSecond);
  EXPECT_GT(mean(until_queued), 0.005);
  expect_in(room, mean(until_queued));
}

// Four machines in a square, each of which serves its two dimensions in turn.
struct WaitStagesInSlots : WaitStages {
  static constexpr Time kSlot = 12 * kMillisecond;

  WaitStagesInSlots() : WaitStages(4) {
    for (Computer& computer : rig.computers) {
      NetworkTuning& tuning = computer.tuning.network;
      tuning.shape.largest_mesh = 2;
      tuning.pace.shortest_slot = tuning.pace.longest_slot = kSlot;
      tuning.pace.most_at_once = 1;
    }
  }

  // Every worker but the receiver sends often, so that all machines keep to slots.
  ByStage<double> traced_to(WorkerId receiver) {
    EXPECT_TRUE(rig.boot());
    Time sum = 0;
    Time count = 0;
    WaitTable table;
    for (int ms = 0; ms < 65'000; ++ms) {
      if (ms == 5000) table.add(waits_read_here(*rig.computers[receiver].view()), -1);
      const Time now = rig.timeline.now();
      for (WorkerId worker = 0; worker < 4; ++worker) {
        const WorkerId to = worker == 0 ? receiver : 0;
        std::ignore = rig.send(worker, to, std::as_bytes(std::span(&now, 1)));
        for (Result<Message> message; (message = rig.receive(worker));) {
          if (worker != receiver || ms < 5000) continue;
          sum += now - Reader(message->payload).fixed<Time>();
          ++count;
        }
      }
      rig.run_for(kMillisecond + kMicrosecond);
    }
    table.add(waits_read_here(*rig.computers[receiver].view()));
    const ByStage<double> stages = table.stages_between(0, 1);
    EXPECT_NEAR(stages.total(), seconds(sum / count), seconds(sum / count) / 10);
    EXPECT_NEAR(stages[buffer], seconds(kSlot / 2), seconds(kSlot / 20));
    return stages;
  }
};

// Half of the messages are taken in the other dimension's slot.
TEST_F(WaitStagesInSlots, AtTheSender) {
  EXPECT_NEAR(traced_to(1)[slot], seconds(kSlot / 2), seconds(kSlot / 20));
}

// Each leaves at once by the dimension that is open. The relay reads it early in that slot, and
// passes it on in the next.
TEST_F(WaitStagesInSlots, AtARelay) {
  const ByStage<double> stages = traced_to(3);
  const double planted = seconds(kSlot - PaceTuning().latest_read);
  EXPECT_NEAR(stages[relay_slot], planted, planted / 10);
  EXPECT_LT(stages[slot], 0.001);
}

INSTANTIATE_TEST_SUITE_P(Milliseconds, WaitStages, testing::Values(5, 40));

}  // namespace
}  // namespace hearsay::sim::wait_stages_test
