// When the workers of a machine that is short of CPU run.
#include <gtest/gtest.h>

#include "client/deadline_rounding.hpp"
#include "sim/world/agent_process.hpp"
#include "sim/world/load.hpp"

namespace hearsay::sim::rounds_test {
namespace {

constexpr Time kSlot = 3200 * kMicrosecond;
constexpr Time kStride = 20 * kMicrosecond;

// Two machines that are throttled and have no time idle, whose clocks are far apart.
class BusyPair {
 public:
  explicit BusyPair(WorkerId workers) : rig(fleet_of(workers)) {
    for (Computer& from : rig.computers) {
      from.busy_cores = from.cores = 2;
      from.tuning.network.cpu.frames_per_core = 400;
      for (const Computer& to : rig.computers)
        rig.network.path(from.station, to.station).delay = 800 * kMicrosecond;
    }
    if (!rig.boot()) throw std::runtime_error("the fleet did not start");
    for (Computer& computer : rig.computers) {
      computer.pause_agent(true);
      rig.run_for(250 * kMillisecond);
      computer.processor.withheld += 100 * kMillisecond;
      computer.pause_agent(false);
    }
    rig.run_for(5 * kSecond);
  }

  const Metrics& metrics_of(WorkerId worker) { return rig.computer_of(worker).agent()->metrics(); }
  Time grain() { return rig.computers[0].view()->header->deadline_grain.load(); }

  Rig rig;

 private:
  static Fleet fleet_of(WorkerId workers) {
    Fleet fleet = make_fleet(2, workers);
    fleet.settings.agent_memory = 1 << 30;
    return fleet;
  }
};

// A worker with a message to send at any moment, which sleeps as the library does.
class Sender {
 public:
  Sender(Rig& rig, WorkerId id) : rig_(rig), id_(id) {}

  void step(std::vector<Time>& waits) {
    const Time now = rig_.computer_of(id_).system_time();
    MailboxHeader& header = *rig_.workers[id_]->mailbox().header;
    if (now < wakes_at_ && header.worker_waits_for.load() != 0) return;
    const Time sent_at = rig_.timeline.now();
    while (const auto message = rig_.receive(id_))
      waits.push_back(sent_at - Reader(message->payload).fixed<Time>());
    if (now >= wakes_at_) {
      rounding_.on_timeout(now);
      for (int count = 0; count < 3; ++count)
        EXPECT_TRUE(rig_.send(id_, id_ ^ 1, std::as_bytes(std::span(&sent_at, 1))));
      const ViewHeader& view = *rig_.workers[id_]->view().header;
      wakes_at_ =
          rounding_.wake_at(now + 300 * kMicrosecond, view.deadline_grain, view.deadline_lead);
    }
    header.sleeps_until.store(rig_.workers[id_]->view().time_at(wakes_at_));
    rig_.workers[id_]->sleep(kMessages);
  }

 private:
  Rig& rig_;
  WorkerId id_;
  DeadlineRounding rounding_;
  Time wakes_at_ = 0;
};

TEST(Rounds, AMessageMeetsTheNextSlotAndThenItsReader) {
  BusyPair pair(2);
  std::array senders{Sender(pair.rig, 0), Sender(pair.rig, 1)};
  std::vector<Time> waits;
  const auto step = [&] {
    for (Sender& sender : senders) sender.step(waits);
    return false;
  };
  pair.rig.run_until(step, 2 * kSecond, kStride);
  ASSERT_EQ(pair.grain(), kSlot);
  waits.clear();
  const std::uint64_t woken = pair.metrics_of(0).worker_wakeups;
  pair.rig.run_until(step, kSecond, kStride);
  std::ranges::sort(waits);
  EXPECT_NEAR(waits.size(), 2.0 * 3 * kSecond / kSlot, 20);
  EXPECT_NEAR(waits.at(waits.size() * 95 / 100), kSlot, kSlot / 10.0);
  EXPECT_LT(pair.metrics_of(0).worker_wakeups - woken, 10U);
}

// Worker 0 has no timer, and is sent a message in every slot.
// The reader's own timer is always `timer` ahead, if it has one.
std::uint64_t wake_ups_in_long_rounds(const Postage& postage, Time timer = 0) {
  constexpr WorkerId kWorkers = 128;
  BusyPair pair(kWorkers);
  Load load(pair.rig);
  const Load::Flow others{{2, kWorkers}, {2, kWorkers}, 8, 300};
  load.run({others}, 100 * kMillisecond);
  EXPECT_EQ(pair.grain(), 2 * kSlot);  // Half of the round.
  WorkerProcess& reader = *pair.rig.workers[0];
  std::uint64_t before = 0;
  const Time payload = 0;
  // Until the next tick, rounds may have half the length.
  for (int step = timer != 0 ? -32 : 0; step < 160; ++step) {
    if (step == 0) before = pair.metrics_of(0).worker_wakeups;
    EXPECT_TRUE(pair.rig.send(1, 0, std::as_bytes(std::span(&payload, 1)), postage));
    if (timer != 0)
      reader.mailbox().header->sleeps_until.store(pair.rig.computers[0].now() + timer);
    reader.sleep(kMessages);
    load.run({others}, kSlot / 2, kSlot / 2);
  }
  return pair.metrics_of(0).worker_wakeups - before;
}

TEST(Rounds, ThatAreLongWakeAWorkerOnceEach) { EXPECT_NEAR(wake_ups_in_long_rounds({}), 20, 2); }

TEST(Rounds, ThatAreLongLeaveAWorkerAsleepOnlyIfItsTimerEndsWithinOne) {
  EXPECT_EQ(wake_ups_in_long_rounds({}, 4 * kSlot - kSlot / 8), 0U);
  EXPECT_NEAR(wake_ups_in_long_rounds({}, 6 * kSlot), 20, 2);
  EXPECT_GE(wake_ups_in_long_rounds({.track = Track::urgent}, 4 * kSlot - kSlot / 8), 70U);
}

TEST(Rounds, HoldUpNoUrgentMessage) {
  EXPECT_GE(wake_ups_in_long_rounds({.track = Track::urgent}), 70U);
}

}  // namespace
}  // namespace hearsay::sim::rounds_test
