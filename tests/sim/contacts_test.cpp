// A mailbox's memory follows the channels in use.
#include <gtest/gtest.h>

#include "protocol/common/memory_plan.hpp"
#include "sim/world/agent_process.hpp"
#include "sim/world/load.hpp"

namespace hearsay::sim::contacts_test {
namespace {

TEST(Contacts, AreMadeOnlyForChannelsInUse) {
  Rig rig(make_fleet(2, 100));
  ASSERT_TRUE(rig.boot());
  for (const WorkerId peer : {7, 42}) {
    rig.require_delivery(0, peer);
    rig.require_delivery(peer, 0);
  }
  EXPECT_EQ(rig.workers[0]->mailbox().port->contacts_used, 1U + 2);
  EXPECT_EQ(rig.workers[1]->mailbox().port->contacts_used, 0U);
}

// Worker 0 never reads its outcomes meanwhile, and its agent restarts now and then.
TEST(Contacts, OfRetiredWorkersMakeWayForTheirReplacements) {
  constexpr WorkerId kAtOnce = 40;
  constexpr WorkerId kInAll = 400;
  Fleet fleet = make_fleet(2, 1);
  fleet.settings = {.max_message_bytes = 1024};
  Rig rig(fleet);
  ASSERT_TRUE(rig.boot());
  Computer& far = rig.computers[1];
  const Time timeout = 5 * kSecond;
  for (WorkerId first = 1; first < kInAll; first += kAtOnce) {
    for (WorkerEntry& entry : fleet.workers) entry.retired = entry.id != 0;
    for (WorkerId id = first; id < first + kAtOnce; ++id)
      fleet.workers.push_back(make_worker(id, 1));
    for (Computer& computer : rig.computers) computer.install(fleet);
    if (first % 3 == 0) {
      rig.computers[0].kill_agent();
      ASSERT_TRUE(rig.computers[0].start_agent());
    }
    for (WorkerId id = first; id < first + kAtOnce; ++id) {
      WorkerProcess peer(far, id);
      ASSERT_TRUE(rig.run_until([&] { return peer.try_open(); }, 4 * timeout)) << id;
      ASSERT_TRUE(peer.endpoint().try_send(0, {}, far.now()));
      peer.ring_if_needed();
      ASSERT_TRUE(rig.run_until([&] { return rig.receive(0).has_value(); }, timeout)) << id;
      ASSERT_TRUE(rig.run_until([&] { return rig.send(0, id, {}).has_value(); }, timeout));
      ASSERT_TRUE(rig.run_until([&] { return peer.receive().has_value(); }, timeout));
      EXPECT_FALSE(peer.receive());
      peer.ring_if_needed();
    }
    EXPECT_FALSE(rig.receive(0));
    rig.run_for(kSecond);
  }
  EXPECT_LT(rig.workers[0]->mailbox().port->contacts_used, kInAll / 2);
  const std::vector<Outcome> outcomes = rig.endpoint(0).ledger().outcomes();
  EXPECT_EQ(std::ranges::count(outcomes, Fate::delivered, &Outcome::fate), kInAll);
  EXPECT_EQ(outcomes.size(), kInAll);
}

class SmallPool : public testing::Test {
 protected:
  static constexpr WorkerId kWorkers = 60;
  static constexpr std::size_t kPool = 9;

  void SetUp() override {
    rig.computers[0].tuning.residents.most_contacts = kPool;
    ASSERT_TRUE(rig.boot());
  }
  // Of that worker's messages, by fate.
  std::map<Fate, std::uint64_t> fates_of(WorkerId worker) {
    std::map<Fate, std::uint64_t> counts;
    for (const Outcome& one : rig.endpoint(worker).ledger().outcomes())
      counts[one.fate] += one.last.number - one.first.number + 1;
    return counts;
  }
  using Counts = std::map<Fate, std::uint64_t>;

  Rig rig{make_fleet(3, kWorkers)};
};

// Worker 0 reads no outcomes until the end.
TEST_F(SmallPool, CarriesEveryChannelOnceAndInOrder) {
  constexpr std::uint64_t kRounds = 4;
  std::vector<std::uint64_t> from(kWorkers);
  std::vector<std::uint64_t> to(kWorkers);
  MessageId first;
  for (std::uint64_t round = 1; round <= kRounds; ++round) {
    for (WorkerId peer = 1; peer < kWorkers; ++peer)
      ASSERT_TRUE(rig.send(0, peer, {}) && rig.send(peer, 0, {}));
    if (round % 2 == 0) {
      rig.run_for(130 * kMillisecond);
      rig.computers[0].kill_agent();
      ASSERT_TRUE(rig.computers[0].start_agent());
    }
    const auto has_all_come = [&] {
      while (const auto message = rig.receive(0)) {
        EXPECT_EQ(message->id.number, ++from[message->sender]);
        if (first.number == 0) first = message->id;
      }
      for (WorkerId peer = 1; peer < kWorkers; ++peer) {
        while (const auto message = rig.receive(peer)) EXPECT_EQ(message->id.number, ++to[peer]);
      }
      return std::ranges::count(from, round) + std::ranges::count(to, round) == 2 * (kWorkers - 1);
    };
    ASSERT_TRUE(rig.run_until(has_all_come, 20 * kSecond)) << round;
  }
  rig.run_for(2 * kSecond);
  EXPECT_LE(rig.workers[0]->mailbox().port->contacts_used, kPool);
  EXPECT_TRUE(rig.endpoint(0).confirm(first));
  EXPECT_EQ(fates_of(0), (Counts{{Fate::delivered, kRounds * (kWorkers - 1)}}));
  for (WorkerId peer = 1; peer < kWorkers; ++peer)
    EXPECT_EQ(fates_of(peer), (Counts{{Fate::delivered, kRounds}})) << peer;
}

TEST_F(SmallPool, IsNotUsedUpByDeadReceiversOrTheirUnreadFailures) {
  constexpr WorkerId kDead = kPool + 3;
  for (WorkerId peer = 1; peer <= kDead; ++peer) rig.workers[peer].reset();
  // Until their queues are no longer kept.
  rig.run_for(7 * kSecond);
  for (WorkerId peer = 1; peer <= kDead; ++peer) ASSERT_TRUE(rig.send(0, peer, {}));
  ASSERT_TRUE(rig.send(0, 50, {}));
  EXPECT_TRUE(rig.run_until([&] { return rig.receive(50).has_value(); }, 100 * kMillisecond));
  EXPECT_FALSE(rig.receive(50));
  rig.run_for(20 * kSecond);
  rig.require_delivery(51, 0);
  Counts fates = fates_of(0);
  EXPECT_EQ(fates[Fate::delivered], 1U);
  EXPECT_NE(fates[Fate::unknown], 0U);
  EXPECT_EQ(fates[Fate::unknown] + fates[Fate::not_delivered], kDead);
}

// The sender is cut off before it can hear of the rejection.
TEST_F(SmallPool, NeverTakesAFoldedFailureForDelivered) {
  ASSERT_TRUE(rig.send(1, 0, {}) && rig.send(1, 0, {}));
  rig.run_for(100 * kMillisecond);
  rig.computers[1].kill_agent();
  Endpoint& reader = rig.endpoint(0);
  ASSERT_TRUE(reader.reject(reader.try_receive(rig.computers[0].now()).value().id));
  ASSERT_TRUE(reader.confirm(reader.try_receive(rig.computers[0].now()).value().id));
  // These stay unread, and crowd the pool.
  for (WorkerId peer = 2; peer < 2 + 3 * (kPool - 2); peer += 3) ASSERT_TRUE(rig.send(peer, 0, {}));
  ASSERT_TRUE(rig.run_until([&] { return rig.workers[0]->mailbox().slot(1) == 0; }, 3 * kSecond));
  ASSERT_TRUE(rig.computers[1].start_agent());
  rig.run_for(3 * kSecond);
  EXPECT_EQ(fates_of(1), (Counts{{Fate::unknown, 1}, {Fate::delivered, 1}}));
}

// Machine 0 has workers 0 and 3, and so on. Every other writes to worker 0.
class HotReceiver : public testing::Test {
 protected:
  static constexpr WorkerId kWorkers = 240;
  static constexpr std::size_t kPool = 64;

  void boot(std::size_t to_lend) {
    rig.computers[0].tuning.residents.most_contacts = kPool;
    rig.computers[0].tuning.residents.more_contacts_to_lend = to_lend;
    ASSERT_TRUE(rig.boot());
    rig.run_for(kSecond);
  }
  [[nodiscard]] std::size_t places_of(WorkerId worker) const {
    return rig.workers[worker]->mailbox().port->contacts_used;
  }

  Rig rig{make_fleet(3, kWorkers)};
  Load load{rig};
};

// That is two poolfuls between two of the usual looks.
TEST_F(HotReceiver, FoldsContactsAsFastAsTheyAreTaken) {
  boot(0);
  const Load::Result result = load.run({{{1, kWorkers}, {0, 1}, 16, 5}}, 3 * kSecond);
  EXPECT_LT(result.wait_at(100), 20 * kMillisecond);
  EXPECT_EQ(load.total(&Metrics::messages_resent), 0U);
}

TEST_F(HotReceiver, BorrowsPlacesWhileItDoesNotReadAndGivesThemBack) {
  constexpr std::size_t kToLend = 200;
  boot(kToLend);
  const auto write_to = [&](WorkerId receiver) {
    for (WorkerId sender = 4; sender < kWorkers; ++sender)
      EXPECT_TRUE(rig.send(sender, receiver, {}));
    rig.run_for(200 * kMillisecond);
  };
  write_to(0);
  EXPECT_EQ(load.total(&Metrics::messages_accepted), kWorkers - 4);
  rig.computers[0].kill_agent();
  ASSERT_TRUE(rig.computers[0].start_agent());
  write_to(3);
  EXPECT_LE(places_of(0) + places_of(3), 2 * kPool + kToLend);
  EXPECT_EQ(load.run({}, 8 * kSecond).received, 2 * (kWorkers - 4));
  EXPECT_LE(std::max(places_of(0), places_of(3)), kPool);
}

TEST(Contacts, OneOfSixteenWorkersAmong8000CanBorrowAllInTheDefaultBounds) {
  Fleet fleet = make_fleet(500, 8000);
  fleet.settings = {};
  const MemoryPlan plan = plan_memory(fleet, 0, nullptr).value();
  EXPECT_TRUE(plan.folds_contacts);
  // Half a pool is folded at a time, and drains only once the reader runs.
  EXPECT_GT(plan.contacts + plan.contacts_to_lend, 8000 + plan.contacts / 2);
}

TEST(Contacts, BeyondASmallerPlanAreGivenBack) {
  Rig rig(make_fleet(2, 40));
  ASSERT_TRUE(rig.boot());
  for (WorkerId peer = 1; peer < 40; ++peer) rig.require_delivery(peer, 0);
  EXPECT_FALSE(rig.receive(0));
  rig.computers[0].kill_agent();
  rig.computers[0].tuning.residents.most_contacts = 9;
  ASSERT_TRUE(rig.computers[0].start_agent());
  rig.run_for(2 * kSecond);
  EXPECT_EQ(rig.workers[0]->mailbox().port->contacts_used, 9U);
  rig.require_delivery(39, 0);
}

TEST(Contacts, ReachTheHighestId) {
  Fleet fleet = make_fleet(2, 1);
  fleet.settings = {.max_message_bytes = 1024, .worker_memory = 64 << 20, .agent_memory = 1 << 30};
  Rig rig(fleet);
  ASSERT_TRUE(rig.boot());
  constexpr WorkerId kLast = kMaxWorkers - 1;
  fleet.workers.push_back(make_worker(kLast, 1));
  for (Computer& computer : rig.computers) computer.install(fleet);
  WorkerProcess peer(rig.computers[1], kLast);
  ASSERT_TRUE(rig.run_until([&] { return peer.try_open(); }, 10 * kSecond));
  ASSERT_TRUE(rig.run_until([&] { return rig.send(0, kLast, {}).has_value(); }, kSecond));
  ASSERT_TRUE(rig.run_until([&] { return peer.receive().has_value(); }, kSecond));
  EXPECT_FALSE(peer.receive());
  peer.ring_if_needed();
  ASSERT_TRUE(rig.run_until([&] { return rig.endpoint(0).ledger().has_outcomes(); }, kSecond));
  EXPECT_EQ(rig.endpoint(0).ledger().outcomes().at(0).fate, Fate::delivered);
}

// Each sender that restarts makes its receiver look at its column.
TEST(Receiving, KeepsWithinTheLimitOnMappedColumns) {
  Rig rig(make_fleet(2, 2));
  ASSERT_TRUE(rig.boot());
  rig.require_delivery(1, 0);
  rig.workers[1].reset();
  rig.workers[1] = std::make_unique<WorkerProcess>(rig.computers[1], 1);
  ASSERT_TRUE(rig.run_until([&] { return rig.workers[1]->try_open(); }, kSecond));
  int unmapped = 0;
  PageBudget budget([&] { ++unmapped; });
  budget.set_limit(PageBudget::kWindowBytes);
  unmapped = 0;
  rig.endpoint(0).use_budget(budget);
  ASSERT_TRUE(rig.send(1, 0, {}));
  rig.run_for(100 * kMillisecond);
  // The agent would soon put its own limit back.
  rig.computers[0].view()->header->groups_limit.store(PageBudget::kWindowBytes);
  ASSERT_TRUE(rig.receive(0));
  EXPECT_EQ(unmapped, 1);
}

// The writer dies with half of a value written.
TEST(Register, IsWholeWhereverItsWriterDies) {
  struct Shared {
    Redo redo;
    std::array<Register<Mark>, 2> registers;
  } shared{};
  const Register<Mark>::Ref first(shared.registers[0], shared.redo);
  first.store({1, 2});
  const std::span bytes = std::as_writable_bytes(std::span(shared.registers));
  bytes[0] = std::byte{9};
  bytes[sizeof(Mark)] = std::byte{1};
  EXPECT_EQ(first.load(), (Mark{1, 2}));

  shared.redo.finish(bytes);
  Register<Mark>::Ref(shared.registers[1], shared.redo).store({3, 4});
  EXPECT_EQ(first.load(), (Mark{1, 2}));
}

}  // namespace
}  // namespace hearsay::sim::contacts_test
