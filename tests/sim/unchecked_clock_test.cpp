// A machine that hears nobody cannot tell whether its clocks have stood still. It then trusts them
// for nothing that concerns another machine.
#include <gtest/gtest.h>

#include "sim/world/agent_process.hpp"
#include "sim/world/rig.hpp"

namespace hearsay::sim::unchecked_clock_test {
namespace {

// A word is good for 300 ms, and the agent looks every 25.
constexpr Time kDoubtedAfter = 330 * kMillisecond;

// The number of machines. Workers 1 and `local` are on the guest, and 0 and `far` on machine 0.
class UncheckedClock : public testing::TestWithParam<WorkerId> {
 protected:
  void SetUp() override {
    ASSERT_TRUE(rig.boot());
    rig.run_for(3 * kSecond);
  }
  void isolate(bool is_cut) {
    for (const Computer& other : rig.computers) {
      if (&other != &guest) is_cut ? rig.cut(guest, other) : rig.mend(guest, other);
    }
  }
  // Its network is not back when it wakes.
  void pause(Time duration) {
    isolate(true);
    guest.pause_agent(true);
    const Time stopped_at = guest.system_time();
    std::array processes{std::move(rig.workers[1]), std::move(rig.workers[local])};
    rig.run_for(duration);
    const Time missed = guest.system_time() - stopped_at;
    guest.clocks.origin -= missed;
    guest.clocks.wall_origin -= missed;
    rig.workers[1] = std::move(processes[0]);
    rig.workers[local] = std::move(processes[1]);
    guest.pause_agent(false);
  }
  void queue(WorkerId from, Time lifetime) {
    const Time now = rig.computer_of(from).now();
    const Time expires_at = lifetime == kEndOfTime ? kEndOfTime : now + lifetime;
    ASSERT_TRUE(rig.endpoint(from).try_send(1, as_bytes("x"), now, expires_at));
    rig.workers[from]->ring_if_needed();
    rig.run_for(100 * kMillisecond);
  }
  std::optional<WorkerId> next_sender(Time limit) {
    Result<Message> message = rig.receive(1);
    rig.run_until([&] { return message || (message = rig.receive(1)); }, limit);
    return message ? std::optional(message->sender) : std::nullopt;
  }
  [[nodiscard]] ViewReader asker() const { return {*guest.view(), nullptr}; }

  const WorkerId far = GetParam();
  const WorkerId local = GetParam() + 1;
  Rig rig{make_fleet(GetParam(), 2 * GetParam())};
  Computer& guest = rig.computers[1];
};

TEST_P(UncheckedClock, NoReliableAnswerOmitsAWorkerThatDiedMeanwhile) {
  rig.workers[far].reset();
  pause(6 * kSecond);
  rig.run_for(kDoubtedAfter);
  const auto ask = [&] {
    return asker().silent(Duration(3 * kSecond), Silence::life, guest.now());
  };
  const auto is_listed = [&] { return std::ranges::count(ask().workers, far, &Presence::worker); };
  EXPECT_FALSE(
      rig.run_until([&] { return ask().coverage.reliable_in_view && !is_listed(); }, 4 * kSecond));
  // Once no pause could add to the list, one of two machines can report the other.
  EXPECT_EQ(ask().coverage.reliable, GetParam() == 2);
  isolate(false);
  EXPECT_TRUE(rig.run_until([&] { return ask().coverage.reliable && is_listed(); }, 5 * kSecond));
}

TEST_P(UncheckedClock, NoReliableAnswerNamesAHolderThatDiedMeanwhile) {
  rig.require_delivery(local, far);
  const auto names_it = [&] {
    const Freshest answer = asker().freshest(local, {}, guest.now(), {});
    return answer.coverage.reliable_in_view && !answer.holders.empty();
  };
  ASSERT_TRUE(rig.run_until(names_it, 3 * kSecond));
  rig.workers[far].reset();
  pause(6 * kSecond);
  rig.run_for(kDoubtedAfter);
  EXPECT_FALSE(rig.run_until(names_it, 2 * kSecond));
}

TEST_P(UncheckedClock, WhatExpiredMeanwhileIsNotHandedOver) {
  queue(0, 4 * kSecond);
  queue(far, kEndOfTime);
  pause(6 * kSecond);
  rig.run_for(kDoubtedAfter);
  EXPECT_EQ(next_sender(500 * kMillisecond), std::nullopt);
  isolate(false);
  EXPECT_EQ(next_sender(3 * kSecond), far);
}

TEST_P(UncheckedClock, NorWithoutAnAgent) {
  queue(0, 4 * kSecond);
  pause(6 * kSecond);
  guest.kill_agent();
  rig.run_for(kDoubtedAfter);
  EXPECT_EQ(next_sender(kSecond), std::nullopt);
}

TEST_P(UncheckedClock, AShortCutOnlyDelaysWhatMayExpire) {
  queue(far, kEndOfTime);
  queue(local, 60 * kSecond);
  queue(0, 60 * kSecond);
  isolate(true);
  rig.run_for(kSecond);
  EXPECT_EQ(next_sender(kMillisecond), far);
  EXPECT_EQ(next_sender(kMillisecond), local);
  EXPECT_EQ(rig.endpoint(1).ready(kMessages), 0U) << "a reader that waits would spin";
  isolate(false);
  EXPECT_EQ(next_sender(3 * kSecond), 0U);
}

TEST_P(UncheckedClock, ALongCutDropsNothingAndHoldsNothingUpForLong) {
  queue(0, 3600 * kSecond);
  queue(local, kEndOfTime);
  queue(far, 3600 * kSecond);
  isolate(true);
  rig.run_for(kDoubtedAfter);
  EXPECT_EQ(next_sender(1200 * kMillisecond), 0U);
  EXPECT_EQ(next_sender(kMillisecond), local);
  rig.run_for(2 * guest.fleet.settings.delivery_timeout.count());
  EXPECT_EQ(next_sender(kMillisecond), far);
}

// The machine cannot tell that from the cut above, so it says what it does not know.
TEST_P(UncheckedClock, WhatIsHandedOverInALongCutIsMarked) {
  queue(0, 4 * kSecond);
  queue(local, 4 * kSecond);
  queue(far, kEndOfTime);
  queue(far, 3600 * kSecond);
  pause(6 * kSecond);
  rig.run_for(2 * kSecond);
  for (const bool is_marked : {true, false, false})
    EXPECT_EQ(rig.receive(1).value().may_have_expired, is_marked);
  isolate(false);
  rig.run_for(3 * kSecond);
  EXPECT_FALSE(rig.receive(1).value().may_have_expired);
}

TEST_P(UncheckedClock, AnAgentThatFollowsAnEarlierReleasesDropsNothing) {
  queue(0, 3600 * kSecond);
  isolate(true);
  rig.run_for(100 * kMillisecond);
  guest.kill_agent();
  guest.view()->header->clock_check.at.store(0);
  ASSERT_TRUE(guest.start_agent());
  rig.run_for(100 * kMillisecond);
  EXPECT_EQ(next_sender(kMillisecond), 0U);
}

// It beats, but leaves the spare words as they were.
TEST_P(UncheckedClock, AnEarlierReleasesAgentHoldsNothingBack) {
  queue(0, 60 * kSecond);
  guest.kill_agent();
  rig.run_for(kSecond);
  Pulse pulse = guest.view()->header->pulse.load();
  pulse.beat = guest.now();
  guest.view()->header->pulse.store(pulse);
  EXPECT_EQ(next_sender(kMillisecond), 0U);
}

INSTANTIATE_TEST_SUITE_P(Machines, UncheckedClock, testing::Values(2, 3));

}  // namespace
}  // namespace hearsay::sim::unchecked_clock_test
