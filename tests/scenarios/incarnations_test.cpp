// Restarts with wrong clocks, wrong disks and old news.
#include "fleet/files.hpp"
#include "fleet/save.hpp"
#include "scenario.hpp"

namespace hearsay::chaos {
namespace {

namespace fs = std::filesystem;

class Incarnations : public Scenario {
 protected:
  // Reboots machine 0. Its worker's next incarnation must be higher, and be accepted both ways.
  void reboot(Disk disk, RecordedWorker& peer) {
    const Incarnation before = peer.worker().knows(0).incarnation;
    drop(0);
    fleet().host(0).reboot(disk);
    RecordedWorker& worker = open(0);
    EXPECT_GT(worker.worker().incarnation(), before);
    exchange(worker, peer, 10);
    exchange(peer, worker, 10);
    EXPECT_EQ(peer.worker().knows(0).incarnation, worker.worker().incarnation());
  }

  // A fleet file for a second machine 0 on this host, with its own port and shared memory.
  fs::path file_of_twin(const fs::path& state_dir) {
    Fleet twin = must(load_fleet(fleet().file_of(0)));
    twin.machines[0].listen = fleet().reserve_address();
    twin.run_dir /= "twin";
    twin.state_dir = state_dir;
    fs::path file = fleet().folder() / "twin.toml";
    must(save_fleet(twin, file));
    return file;
  }

  // Cuts machine 0 off while a tenth of the workers restart each second. Returns the bytes that
  // reach it and leave it in the time that it is allowed for catching up.
  std::uint64_t bytes_to_catch_up(Duration cut, WorkerId workers) {
    fleet().isolate(0, {.refused = true});
    for (const Deadline end = Clock::now() + cut; Clock::now() < end;) {
      service_of(random_() % workers).end(SIGKILL);
      wait(Duration(10s) / workers);
    }
    const std::uint64_t before = fleet().bytes_moved(0);
    fleet().heal();
    wait(5s);
    const std::uint64_t cost = fleet().bytes_moved(0) - before;

    const auto returned = observe(0);
    const auto stayed = observe(1);
    for (WorkerId id = 0; id < workers; ++id) {
      EXPECT_EQ(returned->presence(id).incarnation, stayed->presence(id).incarnation) << id;
    }
    return cost;
  }

 private:
  std::mt19937 random_{1};
};

// Consul 9927
TEST_F(Incarnations, CatchingUpCostsNoMoreAfterALongerCut) {
  const WorkerId workers = sized(80, 20);
  start({.plan = {.machines = 4, .workers = workers, .settings = {.delivery_timeout = 1s}},
         .load = {.rate = 5, .query_ms = 200}},
        workers);
  const std::uint64_t after_short_cut = bytes_to_catch_up(2s, workers);
  const std::uint64_t after_long_cut = bytes_to_catch_up(sized<Duration>(60s, 8s), workers);
  fmt::print("bytes in 5 s: {} after the short cut, {} after the long\n", after_short_cut,
             after_long_cut);
  EXPECT_LT(after_long_cut, 2 * after_short_cut);
  expect_calm();
}

// ScyllaDB 5164
TEST_F(Incarnations, RiseWhateverTheWallClockSays) {
  start({.plan = {.machines = 3, .workers = 2}});
  RecordedWorker& peer = open(1);
  exchange(open(0), peer, 1);
  const std::array<std::pair<std::string, Disk>, 6> boots{{{"+2y", Disk::kept},
                                                           {"-2y", Disk::kept},
                                                           {"+0", Disk::kept},
                                                           {"+0", Disk::kept},
                                                           {"-2y", Disk::wiped},
                                                           {"+0", Disk::wiped}}};
  for (const auto& [offset, disk] : boots) {
    SCOPED_TRACE(offset);
    fleet().host(0).agent().environment = {"LD_PRELOAD=" FAKETIME_LIBRARY, "FAKETIME=" + offset,
                                           "FAKETIME_DONT_FAKE_MONOTONIC=1", "NO_FAKE_STAT=1"};
    reboot(disk, peer);
  }
}

// ScyllaDB 3798
TEST_F(Incarnations, ANewOneOutranksAMillionOldEvents) {
  constexpr WorkerId kA = 0;
  constexpr WorkerId kB = 1;
  constexpr WorkerId kC = 2;
  start({.plan = {.machines = 3, .workers = 3, .settings = {.delivery_timeout = 1min}}});
  RecordedWorker& old_a = open(kA);
  RecordedWorker& b = open(kB);
  RecordedWorker& c = open(kC);
  must(old_a.tick(1'000'000));
  exchange(old_a, c, 1);
  const Stamp old_news = c.worker().knows(kA);
  ASSERT_GT(old_news.event, 1'000'000U);

  fleet().isolate(2);
  must(c.send(kB, 100));
  RecordedWorker& a = open(kA);
  const Incarnation fresh = a.worker().incarnation();
  exchange(a, b, 1);
  const Stamp new_news = b.worker().knows(kA);
  wait(1500ms);
  fleet().heal();

  const Message returned = must(b.receive(patiently()));
  EXPECT_NE(returned.news.verdict, News::Verdict::newer);
  EXPECT_EQ(b.worker().knows(kA).incarnation, fresh);
  EXPECT_GT(new_news, old_news);
  for (const MachineId machine : {0, 1, 2}) {
    const auto observer = observe(machine);
    EXPECT_TRUE(until(
        [&] {
          const Freshest now = observer->freshest(kA);
          const Freshest before = observer->freshest(kA, {.previous_incarnation = true});
          return !now.holders.empty() && now.holders[0].worker == kB && !now.readers.empty() &&
                 now.readers[0].worker == kB && !before.readers.empty() &&
                 before.readers[0].worker == kC && observer->knows(kA) >= new_news &&
                 observer->knows(kB, kA).stamp >= new_news &&
                 observer->known_by(std::array{kB, kC}, kA).most >= new_news &&
                 observer->presence(kA).incarnation == fresh;
        },
        20s))
        << machine;
  }
  exchange(b, c, 1);
  EXPECT_GE(c.worker().knows(kA), new_news);
}

// Consul 13037
// The parameter says whether each zone waits until the record has admitted the last one again.
class WholeZones : public Scenario, public testing::WithParamInterface<bool> {};
INSTANTIATE_TEST_SUITE_P(InTurn, WholeZones, testing::Bool());

TEST_P(WholeZones, RestartAndTheOthersCarryOnMeanwhile) {
  constexpr MachineId kMachines = 6;
  constexpr MachineId kZones = 3;
  FleetPlan plan{.hosts = std::vector<MachineEntry>(kMachines), .workers = 2 * kMachines};
  for (MachineId id = 0; id < kMachines; ++id) plan.hosts[id].zone = fmt::format("z{}", id / 2);
  start({.plan = plan, .load = {.rate = 100}}, kMachines);
  for (MachineId zone = 0; zone < kZones; ++zone) {
    SCOPED_TRACE(zone);
    // Each machine has one busy worker, and one that is driven here.
    const auto worker_of = [&](int machine) {
      return kMachines + (2 * zone + machine) % kMachines;
    };
    const Incarnation before = open(worker_of(0)).worker().incarnation();
    RecordedWorker& outsider = open(worker_of(2));
    drop(worker_of(0));
    drop(worker_of(1));
    fleet().host(2 * zone).reboot(Disk::wiped, kForever);
    fleet().host(2 * zone + 1).reboot(Disk::kept, kForever);

    // The witnesses are spread, so a machine of another zone can boot meanwhile.
    drop(worker_of(4));
    fleet().host((2 * zone + 4) % kMachines).reboot(Disk::kept);
    exchange(open(worker_of(4)), outsider, 100);

    fleet().heal();
    RecordedWorker& insider = open(worker_of(0));
    EXPECT_GT(insider.worker().incarnation(), before);
    exchange(insider, outsider, 100);
    exchange(outsider, insider, 100);
    exchange(outsider, open(worker_of(1)), 100);
    for (MachineId machine = 0; GetParam() && machine < kMachines; ++machine) {
      const auto observer = observe(machine);
      ASSERT_TRUE(until([&] {
        return std::ranges::none_of(observer->status().metrics, [](const Metric& metric) {
          return metric.name ==
                 (metric.value == 0 ? "record_can_change" : "record_witnesses_in_doubt");
        });
      }));
    }
  }
  if (GetParam()) return heal_and_expect_calm();
  // Three of the five witnesses have lost their disks. If the last went before the record had
  // admitted the first again, only the operator can have the record go on.
  const auto advises_recovery = [&](const MachineEntry& machine) {
    const fs::path log = fleet().record() / ("agent-" + machine.name + ".log");
    return read_config(log, Readers::anyone).value().find("most witnesses have empty disks") !=
           std::string::npos;
  };
  fleet().heal();
  if (until([&] { return std::ranges::any_of(fleet().fleet().machines, advises_recovery); }, 5s)) {
    const std::vector<std::string> command{sibling_program("hearsay"), "fleet", "recover", "-f",
                                           fleet().file_of(1),         "-m",    "m1"};
    EXPECT_EQ(Process(command, {}).wait(), 0);
    wait(5s);
  }
  expect_calm();
}

TEST_F(Incarnations, AStateFolderCannotBeOpenedTwice) {
  start({.plan = {.machines = 3, .workers = 2}});
  for (const fs::path& file : {fleet().file_of(0), file_of_twin(fleet().fleet().state_dir)}) {
    const auto second = Agent::start({file, "m0"});
    ASSERT_FALSE(second);
    EXPECT_EQ(name(second.error().code), name(Errc::name_in_use)) << second.error().message();
  }
  exchange(open(0), open(1), 10);
}

// A running agent renames and removes files, so one that is listed may be gone when it is copied.
void copy_live_folder(const fs::path& source, const fs::path& target) {
  fs::create_directory(target, source);
  for (const fs::directory_entry& entry : fs::directory_iterator(source)) {
    const fs::path copy = target / entry.path().filename();
    std::error_code error;
    if (entry.is_directory(error)) {
      copy_live_folder(entry, copy);
    } else {
      fs::copy_file(entry, copy, error);
    }
    EXPECT_TRUE(!error || error == std::errc::no_such_file_or_directory) << entry << error;
  }
}

// Consul 13037
TEST_F(Incarnations, ACopyBesideTheOriginalIsRefused) {
  start({.plan = {.machines = 3, .workers = 2}});
  RecordedWorker& original = open(0);
  RecordedWorker& peer = open(1);
  exchange(original, peer, 10);

  const fs::path copied = fleet().folder() / "copied";
  copy_live_folder(fleet().fleet().state_dir, copied);
  const fs::path file = file_of_twin(copied);
  std::atomic<int> complaints = 0;
  const auto twin = must(Agent::start({file, "m0", [&](LogLevel level, std::string_view) {
                                         complaints += level != LogLevel::info ? 1 : 0;
                                       }}));
  EXPECT_FALSE(Worker::open({.fleet = file, .name = "w0", .timeout = sized<Duration>(20s, 4s)}));
  const Result<> ended = twin->wait(Clock::now());
  EXPECT_TRUE(complaints > 0 || (!ended && ended.error().code == Errc::superseded));

  exchange(original, peer, 10);
  exchange(peer, original, 10);
  EXPECT_EQ(peer.worker().presence(0).incarnation, original.worker().incarnation());
}

// Consul 13037
TEST_F(Incarnations, AnOldOrEmptyDiskGivesAHigherOne) {
  start({.plan = {.machines = 3, .workers = 2}});
  RecordedWorker& peer = open(1);
  exchange(open(0), peer, 1);
  fleet().host(0).back_up();
  for (const Disk disk : {Disk::kept, Disk::rolled_back, Disk::wiped, Disk::rolled_back}) {
    reboot(disk, peer);
  }
}

TEST_F(Incarnations, InheritedFailuresDoNotReachBackPastAReboot) {
  start({.plan = {.machines = 2, .workers = 2, .settings = {.delivery_timeout = 500ms}}});
  RecordedWorker& before_reboot = open(0);
  const Incarnation delivered_by = before_reboot.worker().incarnation();
  exchange(before_reboot, open(1), 10);
  drop(0);
  drop(1);
  fleet().host(0).reboot(Disk::kept);
  must(open(0).send(1, 100));

  RecordedWorker& successor = open(0);
  std::vector<Outcome> inherited;
  ASSERT_TRUE(until([&] { return !(inherited = successor.outcomes()).empty(); }));
  EXPECT_GT(inherited.front().first.incarnation, delivered_by);
}

TEST_F(Incarnations, AWipeThatNobodyRemembersStillWarnsOfLostOutcomes) {
  start({.plan = {.machines = 1, .workers = 2}});
  RecordedWorker& first = open(0);
  exchange(first, open(1), 1);
  // The recorder dismisses a first start's warning at its second call, and may have made just one.
  std::ignore = first.outcomes();
  EXPECT_FALSE(open(0).worker().earlier_outcomes_lost());
  drop(0);
  drop(1);
  fleet().host(0).reboot(Disk::wiped);
  EXPECT_TRUE(open(0).worker().earlier_outcomes_lost());
}

TEST_F(Incarnations, AWorkerThatMovesAwayAndBackIsWarnedOfLostOutcomes) {
  start({.plan = {.machines = 2, .workers = 2}});
  RecordedWorker& peer = open(1);
  exchange(open(0), peer, 1);
  for (const MachineId machine : {1, 0}) {
    drop(0);
    fleet().edit([&](Fleet& changed) {
      changed.workers[0].machine = machine;
      ++changed.workers[0].moves;
    });
    for (const MachineId each : {0, 1}) fleet().publish(each);
    RecordedWorker& moved = open(0);
    EXPECT_TRUE(moved.worker().earlier_outcomes_lost()) << machine;
    exchange(moved, peer, 10);
    exchange(peer, moved, 10);
  }
}

}  // namespace
}  // namespace hearsay::chaos
