// Priority is a weight, never an order, and an answer that is late still counts.
#include <list>

#include "protocol/sessions/stream_memory.hpp"
#include "sim/log_fixture.hpp"

namespace hearsay::sim::fair_shares_test {
namespace {

constexpr Postage kUrgent{.track = Track::urgent};

// Worker w is on machine w % 3. Senders are on machine 0, from worker 3 on.
class BesideStreams : public Saved {
 protected:
  static constexpr WorkerId kWorkers = 27;

  BesideStreams() : Saved(usual_fleet()) {}
  static Fleet usual_fleet() {
    Fleet fleet = make_fleet(3, kWorkers);
    fleet.settings = {};
    return fleet;
  }
  void narrow_to(std::int64_t bytes_per_second) {
    rig.network.divide([](const Station& station) { return station.index == 0; },
                       Bottleneck(bytes_per_second, 50 * kMillisecond));
  }
  // Each sender streams to the next worker, as fast as that reads.
  bool stream_until(const std::function<bool()>& is_done, Time limit) {
    const auto step = [&] {
      for (WorkerId from = 3; from < kWorkers; from += 3) {
        while (rig.send(from, from + 1, payload, postage)) {
        }
        while (rig.receive(from + 1)) {
        }
      }
      return is_done();
    };
    return rig.run_until(step, limit);
  }

  std::vector<std::byte> payload;
  Postage postage;
};

TEST_F(BesideStreams, OfUrgentMessagesOnANarrowLinkAnOrdinaryOnePasses) {
  narrow_to(2'500'000);
  payload.resize(4000);
  postage = kUrgent;
  stream_until([] { return false; }, 3 * kSecond);
  for (int count = 0; count < 20; ++count) {
    ASSERT_TRUE(rig.send(0, 1, {}));
    ASSERT_TRUE(stream_until([&] { return rig.receive(1).has_value(); }, kSecond)) << count;
  }
}

TEST_F(BesideStreams, OfLargeMessagesALogIsSaved) {
  narrow_to(25'000'000);
  payload.resize(32'000);
  LogAuthor log(*rig.workers[0], owner_of(rig.computers[0].fleet.workers[0]), 1);
  log.commit();
  ASSERT_TRUE(is_copied_within(0, 5 * kSecond));
  stream_until([] { return false; }, kSecond);
  log.append(text_of(1, 400'000));
  log.commit();
  const StateWriter& state = rig.endpoint(0).state();
  EXPECT_TRUE(stream_until([&] { return state.is_copied(state.published()); }, 2 * kSecond));
}

TEST_F(BesideStreams, OfItsOwnSenderALargeMessageFindsRoom) {
  narrow_to(12'500'000);
  const std::vector<std::byte> small(1000);
  const std::vector<std::byte> large(1'000'000);
  const auto stream = [&] {
    for (bool any = true; std::exchange(any, false);) {
      for (WorkerId to = 1; to < kWorkers; to += 3) any |= rig.send(0, to, small).has_value();
    }
    for (WorkerId to = 1; to < kWorkers; to += 3) {
      while (rig.receive(to)) {
      }
    }
    return false;
  };
  rig.run_until(stream, kSecond);
  const auto is_sent = [&] {
    stream();
    rig.endpoint(0).claim_room(2, large, {}, rig.computers[0].now() + kSecond);
    return rig.send(0, 2, large).has_value();
  };
  EXPECT_TRUE(rig.run_until(is_sent, 5 * kSecond));
}

TEST(DeadReceivers, LeaveRoomForRequestsToTheLiving) {
  constexpr WorkerId kWorkers = 180;
  Fleet fleet = make_fleet(6, kWorkers);
  fleet.settings = {.agent_memory = 1 << 30};
  Rig rig(fleet);
  ASSERT_TRUE(rig.boot());
  for (const std::size_t lost : {4, 5}) rig.computers[lost].kill_agent();
  rig.run_for(3 * kSecond);
  const std::vector<std::byte> payload(4000);
  for (WorkerId to = 0; to < kWorkers; ++to) {
    if (to % 6 >= 4) std::ignore = rig.send(0, to, payload, kUrgent);
  }
  for (const WorkerId to : {1, 2, 3}) EXPECT_TRUE(rig.send(0, to, payload, kUrgent)) << to;
}

TEST(DeadAskers, WhoseQueuesAreKeptHoldNoReplies) {
  Fleet fleet = make_fleet(2, 2);
  fleet.settings = {};
  fleet.settings.queue_grace = std::chrono::seconds(60);
  Rig rig(fleet);
  ASSERT_TRUE(rig.boot());
  std::vector<MessageId> requests;
  while (requests.size() < 12)
    requests.push_back(rig.send(1, 0, {}, Endpoint::postage_of_request(kEndOfTime, 0)).value());
  rig.run_for(100 * kMillisecond);
  rig.workers[1].reset();
  rig.run_for(kSecond);
  const std::vector<std::byte> answer(16'000);
  for (const MessageId& request : requests) {
    ASSERT_TRUE(rig.receive(0));
    ASSERT_TRUE(rig.send(0, 1, answer, rig.endpoint(0).postage_of_reply(request).value()));
    rig.run_for(10 * kMillisecond);
  }
  rig.run_for(kSecond);
  const Mailbox replies = rig.workers[0]->mailbox().on(Track::reply);
  EXPECT_EQ(replies.contact(1).send.load().settled.number, requests.size());
}

TEST(ALargeRecord, KeepsItsPlaceInLineThroughAFillThatDoesNotComeToIt) {
  constexpr std::size_t kLarge = 1'000'000;
  const MemoryPlan plan{.geometry = {.max_message_bytes = 1 << 20}, .stream_bytes = 2 << 20};
  const TransportTuning tuning;
  HighsPool highs;
  Bases bases(highs, 1);
  StreamMemory memory(plan);
  const auto fill = [&](Session& session, bool comes_to_it) {
    session.hops = 1;
    memory.offer(session, tuning.lane_bytes);
    const bool is_taken = comes_to_it && session.takes(session.bulk(), kLarge);
    if (is_taken) session.bulk().out.append(std::vector<std::byte>(kLarge));
    session.user_waits_for_room = !is_taken;
    memory.note_filled(session, 0);
    return is_taken;
  };
  Session holder(1, tuning, bases);
  Session first(2, tuning, bases);
  Session second(3, tuning, bases);
  ASSERT_TRUE(fill(holder, true));
  ASSERT_FALSE(fill(first, true) || fill(second, true) || fill(first, false));
  memory.release(holder);
  EXPECT_FALSE(fill(second, true));
  EXPECT_TRUE(fill(first, true));
}

TEST(AnExpressLane, HasMemoryHoweverMuchSlowMachinesHold) {
  const MemoryPlan plan{.geometry = {.max_message_bytes = 1 << 20}, .stream_bytes = 2 << 20};
  const TransportTuning tuning;
  HighsPool highs;
  Bases bases(highs, 1);
  StreamMemory memory(plan);
  std::list<Session> sessions;
  for (MachineId machine = 1; machine <= 50; ++machine) {
    Session& session = sessions.emplace_back(machine, tuning, bases);
    session.hops = 1;
    memory.offer(session, tuning.lane_bytes);
    while (session.takes(session.bulk(), 65'000))
      session.bulk().out.append(std::vector<std::byte>(65'000));
    memory.note_filled(session, 0);
  }
  Session& last = sessions.back();
  ASSERT_EQ(last.memory_for(last.bulk()), 0U);
  EXPECT_GT(last.memory_for(last.lane(kExpressLane)), max_urgent_bytes(1 << 20));
}

TEST(WithinAMachine, UrgentLoadLetsAnOrdinaryMessagePass) {
  constexpr WorkerId kWorkers = 60;
  Fleet fleet = make_fleet(1, kWorkers);
  fleet.settings = {.agent_memory = 1 << 30};
  Rig rig(fleet);
  ASSERT_TRUE(rig.boot());
  rig.computers[0].processor.thousandths = 200;
  const std::vector<std::byte> payload(4000);
  const auto has_come = [&] {
    for (WorkerId id = 2; id < kWorkers; ++id) {
      while (rig.send(id, 2 + (id - 1) % (kWorkers - 2), payload, kUrgent)) {
      }
      while (rig.receive(id)) {
      }
    }
    return rig.receive(1).has_value();
  };
  rig.run_until(has_come, 50 * kMillisecond, 100 * kMicrosecond);
  ASSERT_TRUE(rig.send(0, 1, {}));
  EXPECT_TRUE(rig.run_until(has_come, 200 * kMillisecond, 100 * kMicrosecond));
}

class FarKeepers : public Saved {
 protected:
  FarKeepers() : Saved(make_fleet(3, 1)) {}
  void SetUp() override {
    for (const std::size_t far : {1, 2}) {
      rig.network.path(rig.computers[0].station, rig.computers[far].station).delay = kOneWay;
      rig.network.path(rig.computers[far].station, rig.computers[0].station).delay = kOneWay;
    }
    ASSERT_TRUE(rig.boot(60 * kSecond));
  }

  static constexpr Time kOneWay = 1100 * kMillisecond;
};

// An offer follows a copy every 2 s, and each receipt then answers the one before the last.
TEST_F(FarKeepers, SaveThoughEachReceiptComesAfterARetry) {
  publish(0, "first");
  ASSERT_TRUE(is_copied_within(0, 90 * kSecond));
  for (int count = 0; count < 5; ++count) {
    publish(0, "next");
    ASSERT_TRUE(is_copied_within(0, 5 * kSecond)) << count;
  }
}

}  // namespace
}  // namespace hearsay::sim::fair_shares_test
