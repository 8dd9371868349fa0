// Publishing and fetching, through real desks.
#include "running_fleet.hpp"

namespace hearsay::test {
namespace {

class PublishedState : public testing::Test {
 protected:
  // No fetch is sure, and no snapshot whole, before the record's first entry.
  void SetUp() override {
    for (MachineId machine = 0; machine < 3; ++machine)
      ASSERT_TRUE(fleet.counts(machine, "record_entry", 1));
  }

  std::string fetch(Queries& asker, WorkerId q) {
    return std::string(as_text(must(asker.fetch(q, patiently())).bytes));
  }

  RunningFleet fleet{{.machines = 3, .workers = 6, .settings = kPatient}};
  std::unique_ptr<Worker> publisher = fleet.open(0);
  std::unique_ptr<Worker> asker = fleet.open(1);
};

TEST_F(PublishedState, IsFetchedPastTheBacklogsOfBothEnds) {
  for (int count = 0; count < 100'000; ++count) {
    send(*publisher, asker->id(), "unread");
    send(*asker, publisher->id(), "unread");
  }
  const Stamp version = must(publisher->publish(as_bytes("state")));
  EXPECT_EQ(fetch(*asker, 0), "state");
  EXPECT_GE(asker->knows(0), version);
  EXPECT_EQ(asker->stats().received, 0);
}

TEST_F(PublishedState, IsWholeWhileItIsBeingReplaced) {
  must(publisher->publish(as_bytes("a")));
  std::jthread writer([&](const std::stop_token& stop) {
    for (unsigned count = 0; !stop.stop_requested(); ++count) {
      const auto letter = static_cast<char>('a' + count % 26);
      must(publisher->publish(as_bytes(std::string(1 + (letter - 'a') * 2500, letter))));
    }
  });
  std::vector<std::jthread> readers;
  for (MachineId machine = 0; machine < 3; ++machine) {
    for (int thread = 0; thread < 2; ++thread) {
      readers.emplace_back([observer = fleet.observe(machine)] {
        Stamp last;
        for (int count = 0; count < 100; ++count) {
          const State state = must(observer->fetch(0, patiently()));
          const std::string_view text = as_text(state.bytes);
          EXPECT_TRUE(text == std::string(1 + (text.at(0) - 'a') * 2500, text[0]));
          EXPECT_GE(state.stamp, std::exchange(last, state.stamp));
        }
      });
    }
  }
}

TEST_F(PublishedState, IsNoOlderThanTheCallThoughItsWorkerPublishesInALoop) {
  std::atomic<std::uint64_t> last_event = must(publisher->publish({})).event;
  std::jthread writer([&](const std::stop_token& stop) {
    const std::vector<std::byte> state(64 << 10);
    while (!stop.stop_requested()) last_event = must(publisher->publish(state)).event;
  });
  const auto observer = fleet.observe(0);
  const Deadline end = Clock::now() + 5s;
  while (Clock::now() < end) {
    const std::uint64_t before = last_event;
    const State state = must(observer->fetch(0, patiently()));
    ASSERT_GE(std::max(state.stamp, state.newer).event, before);
  }
}

TEST_F(PublishedState, AFetchWaitsForAStoppedAgentAndSaysSo) {
  must(publisher->wait_for_copies(must(publisher->publish(as_bytes("state"))), patiently()));
  const auto stream = must(asker->snapshot(patiently(), {.workers = std::array<WorkerId, 1>{0}}));
  fleet.stop(1);
  const auto late = stream->next(Clock::now() + 20ms);
  EXPECT_EQ(code_of(late), Errc::timed_out);
  EXPECT_THAT(message_of(late), HasSubstr("agent is not serving"));
  fleet.start(1);
  EXPECT_EQ(as_text(must(stream->next()).value().bytes), "state");
  EXPECT_FALSE(must(stream->next()));
}

TEST_F(PublishedState, AnObserverFetchesAgainAfterItsMachineHasRebooted) {
  must(publisher->wait_for_copies(must(publisher->publish(as_bytes("state"))), patiently()));
  const auto observer = fleet.observe(2);
  EXPECT_EQ(fetch(*observer, 0), "state");
  fleet.stop(2);
  std::filesystem::remove_all(fleet.run_folder(2));
  fleet.start(2);
  EXPECT_EQ(fetch(*observer, 0), "state");
}

TEST_F(PublishedState, ASnapshotThatIsNotReadLeavesOthersADeskAndGivesItsOwnBack) {
  must(publisher->publish(as_bytes("state")));
  for (int round = 0; round < 50; ++round) {
    const auto neglected = must(asker->snapshot(patiently()));
    EXPECT_TRUE(must(neglected->next()));
    EXPECT_EQ(fetch(*asker, 0), "state");
  }
}

TEST_F(PublishedState, HalfReadSnapshotsHoldUpNoOtherWorkerOfTheirMachine) {
  must(publisher->publish(as_bytes("state")));
  const auto neighbour = fleet.open(4);
  std::vector<std::unique_ptr<StateStream>> neglected;
  while (neglected.size() < 40) {
    EXPECT_TRUE(must(neglected.emplace_back(must(asker->snapshot(patiently())))->next()));
    EXPECT_EQ(fetch(*neighbour, 0), "state");
  }
  for (const auto& stream : neglected) {
    int rest = 0;
    while (must(stream->next())) ++rest;
    EXPECT_EQ(rest, 5);
  }
}

TEST_F(PublishedState, AFetchNeverMissesTheVersionPublishedJustBefore) {
  const std::string state(30'000, 'x');
  for (int round = 0; round < 2000; ++round) {
    const Stamp version = must(publisher->publish(as_bytes(state)));
    ASSERT_EQ(must((round % 2 == 0 ? publisher : asker)->fetch(0, patiently())).stamp, version);
  }
}

TEST_F(PublishedState, OfAnIdThatMayHaveJoinedIsNotDeniedWithoutTheWitnesses) {
  fleet.stop(0);
  fleet.stop(2);
  EXPECT_EQ(code_of(asker->fetch(6, patiently())), Errc::out_of_reach);
}

TEST_F(PublishedState, IsResumedFromOnlyOnceItIsSure) {
  EXPECT_FALSE(must(publisher->resume(patiently())).stamp.known());
  const Stamp version = must(publisher->publish(as_bytes("state")));
  must(publisher->wait_for_copies(version, patiently()));
  fleet.stop(1);
  fleet.stop(2);
  EXPECT_TRUE(eventually([&] {
    const Result<State> state = publisher->resume(Clock::now() + 2s);
    EXPECT_EQ(code_of(state), Errc::timed_out);
    return state || state.error().detail.find("too few witnesses") != std::string::npos;
  }));
  fleet.start(1);
  EXPECT_EQ(must(publisher->resume(patiently())).stamp, version);
}

TEST_F(PublishedState, BadCallsAreRefused) {
  EXPECT_EQ(code_of(asker->fetch(6, patiently())), Errc::unknown_worker);
  EXPECT_EQ(code_of(asker->fetch(2, patiently())), Errc::empty);
  EXPECT_EQ(code_of(publisher->wait_for_copies({}, patiently())), Errc::invalid_argument);
  EXPECT_TRUE(succeeds(forked([&] { return code_of(asker->fetch(0, kNever)) == Errc::forked; })));
  must(asker->close(patiently()));
  EXPECT_EQ(code_of(asker->fetch(0, patiently())), Errc::closed);
  EXPECT_EQ(code_of(asker->publish({})), Errc::closed);
}

}  // namespace
}  // namespace hearsay::test
