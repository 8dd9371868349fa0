// Whatever fleet file passes the memory check, a running agent takes, and restarts with.
#include <gtest/gtest.h>

#include <random>

#include "base/error.hpp"
#include "protocol/common/memory_plan.hpp"
#include "sim/world/agent_process.hpp"
#include "sim/world/rig.hpp"

namespace hearsay::sim::growth_test {
namespace {

class Growth : public testing::Test {
 protected:
  static Fleet with_default_bounds(Fleet fleet) {
    fleet.settings = {.delivery_timeout = std::chrono::seconds(2)};
    return fleet;
  }

  void SetUp() override { ASSERT_TRUE(rig.boot()); }

  [[nodiscard]] bool fits() const {
    return check_memory_after(host.fleet, fleet, 0) && check_memory_after(host.fleet, fleet, 1);
  }
  // Adds workers to the machine until one more would not fit.
  void fill(MachineId machine) {
    while (fits()) fleet.workers.push_back(make_worker(fleet.workers.back().id + 1, machine));
    fleet.workers.pop_back();
  }
  void install() {
    for (Computer& computer : rig.computers) computer.install(fleet);
    rig.run_for(200 * kMillisecond);
  }
  // The incarnation that the worker gets on machine 0, or 0.
  Incarnation open(WorkerId worker, Time limit = kSecond) {
    WorkerProcess process(host, worker);
    const bool opened = rig.run_until([&] { return process.try_open(); }, limit);
    const Incarnation incarnation = opened ? process.endpoint().incarnation() : 0;
    host.locks.erase(worker);
    return incarnation;
  }
  void expect_within_bound() {
    EXPECT_LE(host.agent()->memory(), fleet.settings.agent_memory);
    EXPECT_LE(rig.endpoint(0).stats().shared_memory_bytes, fleet.settings.worker_memory);
  }

  Fleet fleet = with_default_bounds(make_fleet(2, 16));
  Rig rig{fleet};
  Computer& host = rig.computers[0];
};

TEST_F(Growth, AMachineTakesAsManyWorkersAsFitAndRestartsWithThem) {
  const std::uint64_t roomy = rig.endpoint(0).stats().send_buffer_capacity;
  fill(0);
  install();
  EXPECT_NE(open(fleet.workers.back().id), 0U);
  EXPECT_LT(rig.endpoint(0).stats().send_buffer_capacity, roomy / 2);
  expect_within_bound();

  host.kill_agent();
  ASSERT_TRUE(host.start_agent());
  EXPECT_NE(open(fleet.workers.back().id), 0U);
  const std::vector<std::byte> largest(fleet.settings.max_message_bytes);
  EXPECT_TRUE(rig.send(0, 1, largest));
  rig.run_for(kSecond);
  rig.require_delivery(0, 1);
  expect_within_bound();
}

TEST_F(Growth, TheFleetTakesAsManyIdsAsFitEvenBeforeAMachineHasTheFile) {
  fleet.workers.push_back(make_worker(fleet.workers.size(), 1));
  while (fits()) fleet.workers.back().id += 64;
  const WorkerId last = fleet.workers.back().id -= 64;
  ASSERT_GT(last, 4000);
  rig.computers[1].install(fleet);
  rig.run_for(200 * kMillisecond);
  WorkerProcess newcomer(rig.computers[1], last);
  ASSERT_TRUE(rig.run_until([&] { return newcomer.try_open(); }, kSecond));
  ASSERT_TRUE(newcomer.endpoint().try_send(0, {}, rig.computers[1].now()));
  newcomer.ring_if_needed();
  EXPECT_TRUE(rig.run_until([&] { return rig.receive(0).has_value(); }, kSecond));
  expect_within_bound();
  install();
  rig.require_delivery(0, 1);
  expect_within_bound();
}

TEST_F(Growth, MessagesInTheBlocksThatAreTakenAwayArriveWhole) {
  rig.cut(host, rig.computers[1]);
  std::map<WorkerId, std::size_t> sent;
  const auto payload_of = [](std::size_t index) { return std::string(9000, 'a' + index % 26); };
  for (WorkerId from = 0; from < 16; from += 2) {
    for (WorkerId to = 1; to < 16; to += 2) {
      for (std::size_t count = 0; rig.send(from, to, as_bytes(payload_of(count))); ++count) {
        ++sent[to];
      }
    }
  }
  fill(0);
  install();
  EXPECT_EQ(open(fleet.workers.back().id, 100 * kMillisecond), 0U) << "there is no room yet";
  expect_within_bound();

  rig.mend(host, rig.computers[1]);
  for (auto& [to, left] : sent) {
    const auto all_read = [&, to = to, &left = left] {
      for (Result<Message> message; (message = rig.receive(to)); --left) {
        EXPECT_TRUE(as_text(message->payload) == payload_of(message->id.number - 1));
      }
      return left == 0;
    };
    ASSERT_TRUE(rig.run_until(all_read, 5 * kSecond)) << to;
  }
  EXPECT_NE(open(fleet.workers.back().id), 0U);
  expect_within_bound();
}

TEST_F(Growth, SendBuffersGrowAgainWhenWorkersHaveLeft) {
  const std::uint64_t roomy = rig.endpoint(0).stats().send_buffer_capacity;
  fill(0);
  install();
  for (WorkerEntry& worker : fleet.workers) worker.retired = worker.id >= 16;
  install();
  rig.run_for(5 * kSecond);
  EXPECT_EQ(rig.endpoint(0).stats().send_buffer_capacity, roomy);
  expect_within_bound();
}

TEST_F(Growth, BoundsCanBeRaisedInTheSameFile) {
  fleet.settings.agent_memory *= 2;
  fill(0);
  install();
  EXPECT_GT(fleet.workers.size(), 60U);
  EXPECT_NE(open(fleet.workers.back().id), 0U);
  expect_within_bound();
}

TEST_F(Growth, AMoveThatWasNotCountedIsRefusedAfterARestartToo) {
  rig.run_for(kSecond);
  fleet.workers[1].machine = 0;
  host.kill_agent();
  host.install(fleet);
  std::string log;
  host.on_log = [&](std::string_view line) { log += line; };
  ASSERT_TRUE(host.start_agent());
  const auto has_moved = [&] { return host.mailbox_files.contains(1); };
  EXPECT_FALSE(rig.run_until(has_moved, 3 * kSecond));
  EXPECT_NE(log.find("needs moves = 1 or more"), std::string::npos) << log;
  host.on_log = [](std::string_view) {};
  ++fleet.workers[1].moves;
  host.install(fleet);
  EXPECT_TRUE(rig.run_until(has_moved, kSecond));
}

TEST(SharedReadWindow, LetsFiveMachinesGrowTo30WorkersEachAndBootWithSideTracks) {
  Fleet fleet = make_fleet(5, 40);
  fleet.settings = {};
  const Geometry first = plan_memory(fleet, 0, nullptr)->geometry;
  while (fleet.workers.size() < 150) {
    Fleet next = fleet;
    next.workers.push_back(make_worker(fleet.workers.size(), fleet.workers.size() % 5));
    ASSERT_TRUE(check_memory_after(fleet, next, 0)) << next.workers.size();
    fleet = next;
  }
  EXPECT_TRUE(plan_memory(fleet, 0, &first));
  EXPECT_TRUE(plan_memory(fleet, 0, nullptr)->geometry.has_side_tracks);
}

TEST_F(Growth, SpilledQueuesTakeTurnsAtOneReadWindowAndStalledOnesHoldUpNone) {
  fleet.settings.delivery_timeout = std::chrono::minutes(5);
  fill(0);
  install();
  ASSERT_TRUE(plan_memory(fleet, 0, &host.view()->header->geometry)->shares_read_window);
  constexpr int kCount = 40;
  const auto payload = [](int number) { return std::string(200'000 + number, 'x'); };
  for (const WorkerId reader : {0, 2, 4, 6}) {
    for (int number = 0; number < kCount; ++number) {
      const auto is_sent = [&] {
        return rig.send(1, reader, as_bytes(payload(number))).has_value();
      };
      bool sent = false;
      ASSERT_TRUE(rig.run_until([&] { return sent || (sent = is_sent()); }, 5 * kSecond));
    }
  }
  rig.run_for(kSecond);
  // Each pair reads in turn. The second has stalled halfway, with letters read back from the disk.
  std::map<WorkerId, int> taken;
  const auto read = [&](std::initializer_list<WorkerId> readers, int count) {
    for (int turn = 0; turn < count; ++turn) {
      for (const WorkerId reader : readers) {
        Result<Message> message = fail(Errc::empty);
        const auto has_one = [&] { return message || (message = rig.receive(reader)); };
        ASSERT_TRUE(rig.run_until(has_one, kSecond)) << reader << " after " << taken[reader];
        ASSERT_EQ(message->payload.size(), payload(taken[reader]++).size());
        expect_within_bound();
      }
    }
  };
  read({4, 6}, kCount / 2);
  read({0, 2}, kCount);
  read({4, 6}, kCount / 2);
}

TEST_F(Growth, SlowReadersThatShareAWindowHaveTheirSpillsReadAboutOnce) {
  fill(0);
  install();
  ASSERT_TRUE(plan_memory(fleet, 0, &host.view()->header->geometry)->shares_read_window);
  constexpr std::size_t kCount = 800;
  const std::string payload(10'000, 'x');
  for (std::size_t number = 0; number < 2 * kCount; ++number) {
    bool sent = false;
    const auto is_sent = [&] {
      return sent || (sent = rig.send(1, number % 2 * 2, as_bytes(payload)).has_value());
    };
    ASSERT_TRUE(rig.run_until(is_sent, 5 * kSecond));
  }
  rig.run_for(kSecond);
  for (std::size_t number = 0; number < 2 * kCount; ++number) {
    bool taken = false;
    const auto has_one = [&] { return taken || (taken = rig.receive(number % 2 * 2).has_value()); };
    ASSERT_TRUE(rig.run_until(has_one, kSecond));
    rig.run_for(2 * kMillisecond);
  }
  EXPECT_GT(host.spill_bytes_read, kCount * payload.size() / 2);
  EXPECT_LT(host.spill_bytes_read, 2 * (2 * kCount * payload.size()));
}

TEST(CompactMailboxes, CarryTheLargestMessageWithinTheBoundAndLetTheMachineGrow) {
  Fleet fleet = make_fleet(2, 200);
  fleet.settings = {.max_message_bytes = 1 << 10, .agent_memory = 64 << 20};
  while (mailboxes_for(fleet, 0, 100) == Mailboxes::full) fleet.settings.agent_memory -= 1 << 20;
  Rig rig(fleet);
  ASSERT_TRUE(rig.boot());
  Computer& host = rig.computers[0];
  EXPECT_LT(host.view()->header->geometry.gap_places, GapLog::kCapacity);

  while (check_memory_after(host.fleet, fleet, 0))
    fleet.workers.push_back(make_worker(fleet.workers.size(), 0));
  fleet.workers.pop_back();
  ASSERT_GT(fleet.workers.size(), 200U);
  for (Computer& computer : rig.computers) computer.install(fleet);
  rig.run_for(kSecond);
  EXPECT_TRUE(host.mailbox_files.contains(fleet.workers.back().id));

  const std::string largest(fleet.settings.max_message_bytes, 'x');
  ASSERT_TRUE(rig.send(1, 0, as_bytes(largest)));
  Result<Message> message;
  ASSERT_TRUE(rig.run_until([&] { return (message = rig.receive(0)).has_value(); }, kSecond));
  EXPECT_EQ(as_text(message->payload), largest);
  EXPECT_LE(host.agent()->memory(), fleet.settings.agent_memory);
}

// Whatever the first file made, each file that passes the check after the last one must fit it.
TEST(Successors, ThatPassTheCheckFitTheMailboxesThatExist) {
  std::mt19937 random(1);
  std::size_t passed = 0;
  std::size_t refused = 0;
  for (int round = 0; round < 300; ++round) {
    const auto bound = [&] { return std::uint64_t{24 + random() % 300} << 20; };
    Fleet fleet = make_fleet(1, 1 + random() % 300);
    fleet.settings = {.max_message_bytes = 1U << (10 + random() % 8), .agent_memory = bound()};
    const Result<MemoryPlan> first = plan_memory(fleet, 0, nullptr);
    for (int step = 0; first && step < 20; ++step) {
      Fleet next = make_fleet(1, fleet.workers.size() + random() % 40);
      next.settings = fleet.settings;
      if (random() % 2 == 0) next.settings.agent_memory = bound();
      const bool passes = check_memory_after(fleet, next, 0).has_value();
      ++(passes ? passed : refused);
      if (!passes) continue;
      fleet = next;
      ASSERT_TRUE(plan_memory(fleet, 0, &first->geometry)) << round << ", " << step;
    }
  }
  EXPECT_GT(passed, 500U);
  EXPECT_GT(refused, 500U);
}

TEST(Turnover, AMachineOutlastsItsTableOfGrantsAndAnOldFileRevivesNobody) {
  Fleet fleet = make_fleet(1, 2);
  fleet.settings.max_message_bytes = 64;
  fleet.settings.delivery_timeout = std::chrono::milliseconds(10);
  const Fleet first_file = fleet;
  Rig rig(fleet);
  ASSERT_TRUE(rig.boot());
  Computer& host = rig.computers[0];
  rig.workers[1].reset();
  host.locks.erase(1);

  while (fleet.workers.size() < kMaxResidents + 100) {
    for (WorkerEntry& worker : fleet.workers) worker.retired = worker.id != 0;
    for (int count = 0; count < 20; ++count) {
      fleet.workers.push_back(make_worker(fleet.workers.size(), 0));
    }
    host.install(fleet);
    rig.run_for(100 * kMillisecond);
    ASSERT_TRUE(host.mailbox_files.contains(fleet.workers.back().id));
  }
  host.kill_agent();
  ASSERT_TRUE(host.start_agent());
  EXPECT_EQ(host.mailbox_files.size(), 21U);

  host.kill_agent();
  host.install(first_file);
  ASSERT_TRUE(host.start_agent());
  WorkerProcess returned(host, 1);
  EXPECT_FALSE(rig.run_until([&] { return returned.try_open(); }, kSecond));
}

}  // namespace
}  // namespace hearsay::sim::growth_test
