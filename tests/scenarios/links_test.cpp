// Links that reset, crawl, vanish or lead somewhere else.
#include <algorithm>

#include "fleet/address.hpp"
#include "fleet/files.hpp"
#include "scenario.hpp"

namespace hearsay::chaos {
namespace {

using Links = Scenario;

bool link_is_up(Queries& from, MachineId to) {
  return std::ranges::any_of(from.status().links, [&](const LinkStatus& link) {
    return link.machine == to && link.state == LinkState::up;
  });
}

// libzmq 3392
TEST_F(Links, ResetsAtRandomOffsetsLoseAndRepeatNothing) {
  start({.plan = {.machines = 2, .workers = 3}});
  RecordedWorker& sender = open(0);
  RecordedWorker& receiver = open(1);
  RecordedWorker& third_party = open(2);
  fleet().set_both_ways(0, 1, {.mean_bytes_to_reset = 300'000});

  constexpr std::size_t kBatch = 2'000;
  for (std::size_t sent = 0; sent < sized(1'000'000U, 40'000); sent += kBatch) {
    ASSERT_NO_FATAL_FAILURE(exchange(third_party, sender, 1));
    ASSERT_NO_FATAL_FAILURE(exchange(sender, receiver, kBatch, 100));
  }
  EXPECT_GE(fleet().traffic(0, 1).resets + fleet().traffic(1, 0).resets, 3U);
}

// libzmq 1922
TEST_F(Links, TheLargestMessageArrivesOrCloseNamesIt) {
  start({.plan = {.machines = 2, .workers = 2}, .load = {.rate = 10, .quiet_share = 0}}, 1);
  fleet().set_link(1, 0, {.bytes_per_second = 8 * kMiB});

  const auto successes = share<std::atomic<int>>();
  const int rounds = sized(200, 12);
  for (int round = 0; round < rounds; ++round) {
    const Duration patience = std::array<Duration, 4>{0ms, round * 3ms, 100ms, 60s}.at(round % 4);
    ASSERT_EQ(0, in_child([&] {
                const auto sender = must(RecordedWorker::open(options_of(1), 1, fleet().record()));
                must(sender->send(0, kLargest, patiently()));
                if (sender->close(Clock::now() + patience)) ++*successes;
              }));
  }
  EXPECT_GE(*successes, rounds / 4);
  EXPECT_LT(*successes, rounds);

  // The checker holds each success to a confirmed read, and each failure to an outcome.
  Word outcomes = 0;
  for (const Life& life : lives()) {
    const LifeSummary& summary = life.summary;
    if (summary.worker == 1)
      outcomes += summary.delivered + summary.not_delivered + summary.unknown;
  }
  EXPECT_EQ(outcomes, static_cast<Word>(rounds));
}

TEST_F(Links, AHeavyPairHasALinkOfItsOwnOnlyWhileItIsHeavy) {
  constexpr MachineId kFarCorner = 35;
  start({.plan = {.machines = kFarCorner + 1, .workers = kFarCorner + 1}});
  RecordedWorker& sender = open(0);
  RecordedWorker& receiver = open(kFarCorner);
  const auto observer = observe(0);
  ASSERT_NO_FATAL_FAILURE(exchange(sender, receiver, 10));
  ASSERT_TRUE(until([&] { return !link_is_up(*observer, kFarCorner); }));

  ASSERT_TRUE(until([&] {
    exchange(sender, receiver, 4, kLargest);
    return HasFatalFailure() || link_is_up(*observer, kFarCorner);
  }));
  ASSERT_TRUE(until([&] { return !link_is_up(*observer, kFarCorner); }));
  exchange(sender, receiver, 10);
}

// nats.go 563
TEST_F(Links, RedialsAreSpreadAndHealthyChannelsCarryOn) {
  constexpr MachineId kMachines = 12;
  constexpr MachineId kCutOff = kMachines - 1;
  start({.plan = {.machines = kMachines, .workers = 4}, .load = {.rate = 100}}, 4);
  expect_calm();
  const Duration length = sized<Duration>(60s, 4s);
  const Deadline cut_at = Clock::now();
  fleet().isolate(kCutOff, {.refused = true});
  wait(length);

  std::vector<Deadline> first_tries;
  for (MachineId peer = 0; peer < kCutOff; ++peer) {
    std::vector<Deadline> dials = fleet().traffic(peer, kCutOff).dials;
    std::ranges::copy(fleet().traffic(kCutOff, peer).dials, std::back_inserter(dials));
    std::erase_if(dials, [&](Deadline dial) { return dial < cut_at; });
    ASSERT_FALSE(dials.empty());
    EXPECT_LE(dials.size(), static_cast<std::size_t>(10 + 5 * length / 1s));
    first_tries.push_back(std::ranges::min(dials));
  }
  EXPECT_GT(std::ranges::max(first_tries) - std::ranges::min(first_tries), 10ms);

  fleet().heal();
  const auto observer = observe(kCutOff);
  EXPECT_TRUE(until([&] { return observer->coverage().machines_heard == kMachines; }));
}

// Machines are dialled by name, and the agents' resolver answers from one file for each name.
class Names : public Scenario {
 protected:
  void SetUp() override {
    start({.plan = {.machines = 3, .workers = 2}, .load = {.rate = 100}, .proxied = false}, 2);
    fleet().edit([&](Fleet& changed) {
      for (MachineEntry& machine : changed.machines) {
        answer(machine.id, "127.0.0.1");
        machine.address = fmt::format("m{}.test:{}", machine.id, port_of(machine));
      }
    });
    for (auto& [machine, host] : fleet().hosts()) {
      host.agent().environment = {"LD_PRELOAD=" MOCK_RESOLVER,
                                  "MOCK_RESOLVER_FOLDER=" + fleet().folder().string()};
      host.agent().end(SIGKILL);
      fleet().publish(machine);
    }
    fleet().tend();
    expect_linked({0, 1, 2});
  }

  static std::uint16_t port_of(const MachineEntry& machine) {
    return must(parse_address(machine.listen)).port;
  }

  void answer(MachineId machine, std::string_view text) {
    must(write_config(fleet().folder() / fmt::format("m{}.test", machine), text, Readers::anyone));
  }

  // Stops the agent, waits until the others have noticed, and starts it again.
  void restart(MachineId machine, int signal) {
    Service& agent = fleet().host(machine).agent();
    agent.end(signal, kForever);
    const auto other = observe(machine == 0 ? 1 : 0);
    EXPECT_TRUE(until([&] { return !agent.running() && !link_is_up(*other, machine); }, 10s));
    fleet().publish(machine);
    agent.heal();
    fleet().tend();
  }

  void expect_linked(const std::vector<MachineId>& machines) {
    for (const MachineId from : machines) {
      const auto observer = observe(from);
      for (const MachineId to : machines) {
        EXPECT_TRUE(until([&] { return from == to || link_is_up(*observer, to); }, 10s))
            << from << " to " << to;
      }
    }
  }
};

// Aeron 1649
TEST_F(Names, AMachineThatMovesIsFoundWithinTenSeconds) {
  // The lowest and the highest id, since only one end of a link may dial.
  for (const MachineId moved : {0, 2}) {
    fleet().edit([&](Fleet& changed) {
      MachineEntry& machine = changed.machines[moved];
      machine.listen = fmt::format("127.0.0.2:{}", port_of(machine));
    });
    answer(moved, "127.0.0.2");
    restart(moved, SIGKILL);
    expect_linked({0, 1, 2});
  }
  expect_calm();
}

// Aeron 1649
TEST_F(Names, ALookUpThatHangsHoldsUpNoOtherPeer) {
  answer(2, "hang");
  fleet().host(2).agent().end(SIGKILL, kForever);
  wait(1s);
  for (const MachineId machine : {0, 1, 0}) {
    restart(machine, SIGTERM);
    expect_linked({0, 1});
  }
  expect_calm();
  wait(2s);
  answer(2, "127.0.0.1");
  fleet().heal();
  fleet().tend();
  expect_linked({0, 1, 2});
}

// The parameter says whether the stranger has this fleet's key.
class Strangers : public Scenario, public testing::WithParamInterface<bool> {};

// Alertmanager 1835
TEST_P(Strangers, AnotherFleetOnAFreedAddressIsRefusedAndCounted) {
  start({.plan = {.machines = 3, .workers = 2}});
  RecordedWorker& ours = open(0);
  exchange(open(1), ours, 1);
  // A message can overtake the first bulletin that tells of its sender.
  ASSERT_TRUE(until([&] { return ours.worker().presence(1).incarnation != 0; }, 20s));
  drop(1);
  fleet().host(1).reboot(Disk::kept, kForever);
  const Incarnation last_of_ours = ours.worker().knows(1).incarnation;

  // The same ids, names and addresses. Its only witness is the one machine of it that runs.
  FleetPlan plan{.hosts = fleet().fleet().machines, .workers = 2};
  for (MachineEntry& host : plan.hosts) host.witness = host.id == 1;
  const test::TempFleet other(plan);
  if (GetParam()) {
    std::filesystem::copy_file(fleet().fleet().key_file, other.fleet().key_file,
                               std::filesystem::copy_options::overwrite_existing);
  }
  const auto agent = must(Agent::start({other.file(), "m1"}));
  const auto stranger = must(Worker::open({other.file(), "w1"}));
  must(stranger->try_send(0, as_bytes("from another fleet")));
  must(ours.send(1, RecordedWorker::kSmallestPayload));

  EXPECT_TRUE(until(
      [&] {
        return ours.worker().status().metric("peers_refused") > 0 &&
               stranger->status().metric("peers_refused") > 0;
      },
      20s));
  wait(1s);
  EXPECT_FALSE(ours.receive());
  EXPECT_FALSE(stranger->try_receive());
  EXPECT_EQ(ours.worker().knows(1).incarnation, last_of_ours);
  EXPECT_EQ(ours.worker().presence(1).incarnation, last_of_ours);
  EXPECT_FALSE(stranger->knows(0).known());
  EXPECT_EQ(stranger->presence(0).incarnation, 0U);
}

INSTANTIATE_TEST_SUITE_P(Key, Strangers, testing::Bool(),
                         [](const auto& info) { return info.param ? "Shared" : "Different"; });

}  // namespace
}  // namespace hearsay::chaos
