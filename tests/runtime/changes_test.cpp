// Addresses, keys and fleet files, and changing them under running agents.
#include <httplib.h>

#include <fstream>

#include "fleet/keys.hpp"
#include "fleet/save.hpp"
#include "net/socket.hpp"
#include "os/folders.hpp"
#include "running_fleet.hpp"

namespace hearsay::test {
namespace {

std::string port_of(const std::string& address) { return address.substr(address.rfind(':')); }

std::string fetch(const std::string& address, const char* path) {
  const auto reply = httplib::Client("http://" + address).Get(path);
  return reply ? reply->body : "";
}

// A second fleet file for the same fleet, with a key file of its own.
std::unique_ptr<Agent> start_with_key(RunningFleet& fleet, const char* machine, const Key& key) {
  Fleet copy = fleet.fleet();
  copy.key_file = fleet.folder() / "other.key";
  must(save_keys(copy.key_file, std::span(&key, 1)));
  must(save_fleet(copy, fleet.folder() / "other.toml"));
  return must(Agent::start({fleet.folder() / "other.toml", machine, [](auto, auto) {}}));
}

void exchange_both_ways(const RunningFleet& fleet) {
  const auto a = fleet.open(0);
  const auto b = fleet.open(1);
  pass(*a, *b);
  pass(*b, *a);
}

void try_addresses(const std::string& host, const std::string& listen) {
  RunningFleet fleet({.machines = 2, .workers = 2}, RunningFleet::Start::none);
  fleet.edit([&](Fleet& next) {
    for (MachineEntry& machine : next.machines) {
      machine.listen = listen + port_of(machine.address);
      machine.address = host + port_of(machine.address);
    }
  });
  fleet.start(0);
  fleet.start(1);
  exchange_both_ways(fleet);
}

TEST(Addresses, MayBeNames) { try_addresses("localhost", "localhost"); }

TEST(Addresses, MayDifferFromWhereTheAgentListens) { try_addresses("localhost", "127.0.0.1"); }

TEST(Addresses, MayBeIpv6) {
  if (!listen_on(must(resolve({"::1", 0, true})))) GTEST_SKIP() << "no IPv6 here";
  try_addresses("[::1]", "[::1]");
}

TEST(Addresses, ThatAreTakenAreNamed) {
  RunningFleet fleet({.machines = 1}, RunningFleet::Start::none);
  const std::string address = fleet.fleet().machines[0].address;
  const auto squatter = must(listen_on(must(parse_address(address).and_then(resolve))));
  EXPECT_EQ(message_of(fleet.try_start(0)),
            "cannot listen on " + address + ": Address already in use");
}

TEST(Keys, ThatAreWrongGetNowhere) {
  RunningFleet fleet({.machines = 3, .workers = 3}, RunningFleet::Start::none);
  fleet.start(0);
  fleet.start(1);
  const auto stranger = start_with_key(fleet, "m2", Key{9});
  EXPECT_TRUE(fleet.counts(0, "peers_refused", 1));
  EXPECT_TRUE(fleet.logs("does not share a key"));
  EXPECT_EQ(code_of(fleet.try_open(2, 100ms)), Errc::no_agent);
  EXPECT_EQ(fleet.observe(2)->status().metric("frames_received"), 0U);
}

TEST(Keys, RotateWithoutAFailedMessageAndShutOutTheOld) {
  RunningFleet fleet({.machines = 3, .workers = 2, .settings = kPatient},
                     RunningFleet::Start::none);
  const Key old_key = must(load_keys(fleet.fleet().key_file)).front();
  const Key new_key{7};
  fleet.start(0);
  fleet.start(1);
  const auto left_behind = start_with_key(fleet, "m2", old_key);
  const auto a = fleet.open(0);
  const auto b = fleet.open(1);
  EXPECT_TRUE(eventually([&] { return a->coverage().machines_heard == 3; }));
  for (const auto& keys : {std::vector{old_key, new_key}, {new_key, old_key}, {new_key}}) {
    must(save_keys(fleet.fleet().key_file, keys));
    for (const Deadline until = Clock::now() + 500ms; Clock::now() < until;) pass(*a, *b);
  }
  EXPECT_TRUE(fleet.logs("m0: the key file changed; keys accepted: 1"));
  EXPECT_TRUE(eventually([&] { return fleet.observe(2)->coverage().machines_heard == 1; }));
  EXPECT_TRUE(fleet.counts(2, "peers_refused", 1));
  pass(*b, *a);
}

TEST(Reloading, AWorkerThatOpensOnAnOlderFileKnowsItsAgentsWorkers) {
  RunningFleet fleet({.machines = 1, .workers = 1});
  must(save_fleet(fleet.fleet(), fleet.folder() / "older.toml"));
  fleet.edit([](Fleet& next) { next.workers.push_back({.id = 1, .name = "late"}); });
  ASSERT_TRUE(fleet.counts(0, "fleet_reloads", 1));
  const auto worker = must(Worker::open({fleet.folder() / "older.toml", "w0"}));
  EXPECT_EQ(worker->find("late").value_or(0), 1);
  EXPECT_EQ(worker->members().size(), 2U);
}

TEST(Reloading, KeepsTheOldFilesWhenTheNewAreBad) {
  RunningFleet fleet({.machines = 2, .workers = 2});
  const auto a = fleet.open(0);
  const auto b = fleet.open(1);
  fleet.edit([](Fleet& next) { next.workers[1].name = "renamed"; });
  EXPECT_TRUE(fleet.logs("an id keeps its name"));
  EXPECT_TRUE(fleet.counts(0, "fleet_reloads_refused", 1));
  EXPECT_EQ(a->members().at(1).name, "w1");
  std::ofstream(fleet.file()) << "not = [toml";
  EXPECT_TRUE(eventually([&] { return a->status().metric("fleet_reloads_refused") >= 2; }));
  std::ofstream(fleet.fleet().key_file) << "not a key";
  EXPECT_TRUE(fleet.logs("m0: the changed key file is refused"));
  pass(*a, *b);
}

TEST(Reloading, AddsWorkersAndMachines) {
  RunningFleet fleet({.machines = 2, .workers = 2, .settings = kPatient});
  const auto a = fleet.open(0);
  const std::string address = fleet.reserve_address();
  fleet.edit([&](Fleet& next) {
    next.machines.push_back({.id = 2, .name = "m2", .address = address, .listen = address});
    next.workers.push_back({.id = 2, .name = "w2", .machine = 0});
    next.workers.push_back({.id = 1000, .name = "w1000", .machine = 2});
  });
  fleet.start(2);
  EXPECT_TRUE(eventually([&] { return a->find("w1000").has_value(); }));
  EXPECT_EQ(a->members().size(), 4U);
  pass(*a, *fleet.open(2));
  const auto far = fleet.open(1000);
  pass(*a, *far);
  pass(*far, *a);
}

TEST(Reloading, EvictsRetiredAndMovedWorkers) {
  RunningFleet fleet({.machines = 2, .workers = 3, .settings = kPatient});
  const auto a = fleet.open(0);
  const auto b = fleet.open(1);
  const auto c = fleet.open(2);
  pass(*a, *b);
  fleet.edit([](Fleet& next) {
    next.workers[1] = {.id = 1, .name = "w1", .machine = 0, .moves = 1};
    next.workers[2].retired = true;
  });
  EXPECT_EQ(code_of(b->receive(patiently())), Errc::evicted);
  EXPECT_EQ(code_of(c->receive(patiently())), Errc::evicted);
  EXPECT_TRUE(eventually([&] { return a->members().size() == 2; }));
  EXPECT_EQ(code_of(a->try_send(2, {})), Errc::unknown_worker);
  const auto moved = fleet.open(1);
  EXPECT_GT(moved->incarnation(), b->incarnation());
  pass(*a, *moved);
}

// The new mailbox is often mapped where the last one was.
TEST(Reloading, AWorkerThatComesBackToANewMailboxCanPublish) {
  RunningFleet fleet({.machines = 3, .workers = 2, .settings = {.delivery_timeout = 1ms}});
  for (const MachineId machine : {0, 2})
    ASSERT_TRUE(fleet.counts(machine, "record_life_admitted", 1));
  const auto mailbox = os::RunFolder{fleet.run_folder(0)}.mailbox(0);
  const auto move_to = [&](MachineId machine) {
    fleet.edit([&](Fleet& next) {
      next.workers[0].machine = machine;
      ++next.workers[0].moves;
      next.workers[0].takes_over = machine == 0;
    });
  };
  for (int round = 0; round < 2; ++round) {
    EXPECT_TRUE(fleet.open(0)->publish(as_bytes("state")));
    fleet.stop(1);
    move_to(1);
    ASSERT_TRUE(eventually([&] { return !std::filesystem::exists(mailbox); }));
    move_to(0);
  }
  EXPECT_TRUE(fleet.open(0)->publish(as_bytes("state")));
}

TEST(Reloading, ALowerResolutionEndsTheIntervalUnderWay) {
  RunningFleet fleet({.machines = 1, .workers = 1, .settings = {.event_resolution = 1min}});
  const auto worker = fleet.open(0);
  const auto event_of_a_send = [&] {
    send(*worker, 0, "");
    return worker->knows(0);
  };
  event_of_a_send();
  fleet.edit([](Fleet& next) { next.settings.event_resolution = 0s; });
  ASSERT_TRUE(eventually([&] { return worker->status().event_resolution == 0s; }));
  // A worker looks at what its agent has changed once in a millisecond.
  std::this_thread::sleep_for(20ms);
  const Stamp first = event_of_a_send();
  EXPECT_LT(first, event_of_a_send());
}

TEST(Reloading, AFetchTeachesOnlyVersionsThatWereEventsWhenTheyWerePublished) {
  RunningFleet fleet({.machines = 2, .workers = 2, .settings = {.event_resolution = 1min}});
  const auto publisher = fleet.open(0);
  const auto asker = fleet.open(1);
  Stamp version;
  for (int count = 0; count < 5; ++count) version = must(publisher->publish(as_bytes("early")));
  ASSERT_TRUE(publisher->wait_for_copies(version, patiently()));
  fleet.edit([](Fleet& next) { next.settings.event_resolution = 0s; });
  for (Worker* worker : {publisher.get(), asker.get()})
    ASSERT_TRUE(eventually([&] { return worker->status().event_resolution == 0s; }));
  EXPECT_EQ(must(asker->fetch(0, patiently())).stamp, version);
  EXPECT_LE(asker->knows(0), publisher->knows(0));

  // It can be held all the same. A stamp above it is refused, or else found out and never shown.
  EXPECT_FALSE(asker->hold(0, {version.incarnation, asker->knows(0).event + 257}));
  ASSERT_TRUE(asker->hold(0, version));
  ASSERT_TRUE(eventually([&] { return !asker->freshest(0).keepers.empty(); }));
  ASSERT_TRUE(asker->hold(0, {version.incarnation, version.event + 1}));
  EXPECT_TRUE(eventually([&] {
    const Ranking keepers = asker->freshest(0).keepers;
    EXPECT_TRUE(keepers.empty() || keepers[0].stamp <= version);
    return keepers.empty();
  }));
  ASSERT_TRUE(asker->hold(0, version));
  EXPECT_TRUE(eventually([&] {
    const Ranking keepers = asker->freshest(0).keepers;
    return !keepers.empty() && keepers[0].stamp == version;
  }));
  EXPECT_LE(asker->knows(0), publisher->knows(0));

  // Even from a copy that has been read back from another machine's disk.
  version = must(publisher->publish(as_bytes("late")));
  ASSERT_TRUE(publisher->wait_for_copies(version, patiently()));
  fleet.stop(0);
  fleet.stop(1);
  fleet.start(1);
  EXPECT_EQ(must(asker->fetch(0, patiently())).stamp, version);
  EXPECT_EQ(asker->knows(0), version);
}

TEST(Reloading, MovesTheListenerAndTheMetricsServer) {
  RunningFleet fleet({.machines = 2, .local_metrics = true, .workers = 2, .settings = kPatient});
  const std::string old_metrics = fleet.fleet().machines[0].metrics;
  EXPECT_THAT(fetch(old_metrics, "/metrics"), HasSubstr("frames_sent"));
  fleet.edit([&](Fleet& next) {
    for (MachineEntry& machine : next.machines) {
      machine.address = machine.listen = fleet.reserve_address();
      machine.metrics = fleet.reserve_address();
    }
  });
  EXPECT_TRUE(fleet.logs("m0: listening on " + fleet.fleet().machines[0].listen));
  fleet.stop(1);
  fleet.start(1);
  exchange_both_ways(fleet);
  EXPECT_TRUE(eventually([&] {
    return fetch(fleet.fleet().machines[0].metrics, "/metrics").find("\"w0\"") != std::string::npos;
  }));
  EXPECT_EQ(fetch(old_metrics, "/metrics"), "");
}

}  // namespace
}  // namespace hearsay::test
