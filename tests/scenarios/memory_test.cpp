// Memory bounds, by peak resident size as the kernel reports it.
#include <malloc.h>

#include <fstream>
#include <regex>

#include "fleet/units.hpp"
#include "os/procfs.hpp"
#include "scenario.hpp"

namespace hearsay::chaos {
namespace {

// The parameter is the size of every payload.
class Flood : public Scenario, public testing::WithParamInterface<std::size_t> {
 protected:
  std::uint64_t agents_resident() {
    std::uint64_t bytes = 0;
    for (auto& [machine, host] : fleet().hosts()) bytes += host.agent().usage().resident_bytes;
    return bytes;
  }
};

// pyzmq 1261
TEST_P(Flood, MemoryLevelsOffAndSendsAreRefused) {
  const WorkerId senders = sized(200, 15);
  start({.plan = {.machines = (senders + 8U) / 8U,
                  .workers = senders + 1U,
                  .settings = {.spill_quota = 16 * kMiB}}});
  RecordedWorker& receiver = open(0);
  exchange(receiver, receiver, 1);

  struct Counts {
    std::atomic<std::uint64_t> accepted;
    std::atomic<int> refused_senders;
  };
  const auto counts = share<Counts>();
  std::list<Process> flooders;
  for (WorkerId id = 1; id <= senders; ++id) {
    flooders.emplace_back([&]() -> int {
      const auto worker = must(Worker::open(options_of(id)));
      const std::vector<std::byte> payload(GetParam());
      for (bool refused = false;; std::this_thread::sleep_for(20ms)) {
        while (worker->try_send(0, payload)) ++counts->accepted;
        if (!std::exchange(refused, true)) ++counts->refused_senders;
      }
    });
  }
  ASSERT_TRUE(until([&] {
    const std::uint64_t accepted = counts->accepted;
    const std::uint64_t moved = fleet().bytes_moved(0);
    wait(1s);
    // What was accepted may still be on its way to being turned away.
    return std::cmp_equal(counts->refused_senders.load(), senders) &&
           counts->accepted == accepted && fleet().bytes_moved(0) < moved + kMiB;
  }));

  const std::uint64_t level = agents_resident();
  const std::uint64_t accepted = counts->accepted;
  wait(sized<Duration>(20s, 2s));
  EXPECT_EQ(counts->accepted, accepted);
  EXPECT_LE(agents_resident(), level + fleet().hosts().size() * kMiB / 2);
  for (Process& flooder : flooders) {
    EXPECT_FALSE(flooder.poll());
    EXPECT_LE(flooder.usage().peak_bytes, Settings().worker_memory);
  }
}

INSTANTIATE_TEST_SUITE_P(Payload, Flood, testing::Values(0, kLargest),
                         [](const auto& info) { return info.param == 0 ? "Empty" : "Largest"; });

class Bounds : public Scenario {
 protected:
  static constexpr WorkerId kWorkers = 16;

  static FleetPlan plan_with(const Settings& settings) {
    return {.machines = 2, .workers = kWorkers, .settings = settings};
  }

  static Result<> try_to_start(const Settings& settings) {
    const test::TempFleet files(plan_with(settings));
    const auto first = Agent::start({files.file(), "m0", [](LogLevel, std::string_view) {}});
    if (!first) return tl::unexpected(first.error());
    const auto second = must(Agent::start({files.file(), "m1", [](LogLevel, std::string_view) {}}));
    return Worker::open({files.file(), "w0"}).map([](const auto&) {});
  }

  // Raises a bound to the least whole MiB that starts. Each refusal must name a size that does.
  static void raise_until_it_starts(Settings& settings, std::uint64_t Settings::*bound) {
    Result<> started = try_to_start(settings);
    if (started) return;
    const std::string refusal = started.error().message();
    EXPECT_EQ(name(started.error().code), name(Errc::bad_config)) << refusal;
    std::smatch least;
    ASSERT_TRUE(std::regex_search(refusal, least, std::regex("the least is ([0-9.]+ ?[KMG]iB)")))
        << refusal;
    settings.*bound = must(parse_size(least.str(1))) - kMiB;
    EXPECT_FALSE(try_to_start(settings)) << refusal;
    settings.*bound += kMiB;
    EXPECT_TRUE(try_to_start(settings)) << refusal;
  }

  // What the recording client takes while it waits for an agent that never comes.
  static std::uint64_t bare_client_bytes() {
    const test::TempFleet files({.workers = 1});
    const Process client({sibling_program("hearsay-recorder"), "--fleet", files.file(), "--name",
                          "w0", "--id", "0", "--record", files.folder()},
                         {.log = files.folder() / "log"});
    std::this_thread::sleep_for(1s);
    constexpr std::uint64_t kJournalAndPayload = kMiB / 2;
    return client.usage().peak_bytes + kJournalAndPayload;
  }

  // Large messages, readers that stop, and a cut: every buffer is filled.
  void press(const Settings& settings, std::uint64_t program_bytes) {
    start({.plan = plan_with(settings),
           .load = {.rate = 300, .large_one_in = 10, .quiet_share = 0.3},
           .program_bytes = program_bytes},
          kWorkers);
    const Duration spell = sized<Duration>(15s, 2s);
    for (WorkerId id = 0; id < 4; ++id) service_of(id).pause(2 * spell);
    wait(spell);
    fleet().isolate(1);
    wait(spell);
    heal_and_expect_calm();

    Word refused = 0;
    Word worker_peak = 0;
    Word agent_peak = 0;
    for (const Life& life : lives()) {
      refused += life.summary.refused;
      worker_peak = std::max(worker_peak, life.summary.worker_peak_bytes);
      agent_peak = std::max(agent_peak, life.summary.agent_peak_bytes);
    }
    fmt::print("peak KiB: worker {} of {} + {}, agent {} of {}\n", worker_peak >> 10,
               settings.worker_memory >> 10, program_bytes >> 10, agent_peak >> 10,
               settings.agent_memory >> 10);
    EXPECT_GT(refused, 0U);
    EXPECT_GT(std::min(worker_peak, agent_peak), 0U);
  }
};

TEST_F(Bounds, TheDefaultsHoldForWholeProcesses) { press({.spill_quota = 16 * kMiB}, 0); }

std::uint64_t own_peak_bytes() {
  std::ifstream status("/proc/self/status");
  for (std::string word; status >> word;) {
    if (std::uint64_t kib = 0; word == "VmHWM:" && status >> kib) return kib * 1024;
  }
  throw std::runtime_error("the kernel gives no peak");
}

// The view of this fleet takes over 40 MiB.
TEST(Asking, AboutMoreWorkersThanFitItsBoundKeepsAWorkerWithinIt) {
  constexpr WorkerId kIds = 30'000;
  test::TempFleet files({.workers = 1, .settings = {.agent_memory = 1024 * kMiB}});
  files.edit([&](Fleet& fleet) {
    for (WorkerId id = 1; id < kIds; ++id) {
      fleet.workers.push_back({.id = id, .name = fmt::format("w{}", id), .retired = true});
    }
  });
  const Process agent({sibling_program("hearsay"), "agent", "--quiet", "--fleet", files.file()});
  Process worker([&]() -> int {
    const std::uint64_t before = os::resident_bytes();
    const auto handle = must(Worker::open({.fleet = files.file(), .name = "w0", .timeout = 60s}));
    for (WorkerId step = 1; step < kIds; ++step) {
      const auto id = static_cast<WorkerId>(step * 7919U % kIds);
      if (handle->presence(id).incarnation != 0 || !handle->freshest(id).holders.empty()) return 2;
    }
    return own_peak_bytes() - before <= Settings().worker_memory ? 0 : 1;
  });
  EXPECT_EQ(worker.wait(), 0);
}

TEST(Reloading, ALargeFleetFileCostsAWorkerLittleMemory) {
  test::TempFleet files({.settings = {.worker_memory = 256 * kMiB, .agent_memory = 1024 * kMiB}});
  const auto add_workers = [&](std::size_t count, bool retired) {
    files.edit([&](Fleet& fleet) {
      for (; count > 0; --count) {
        const auto id = static_cast<WorkerId>(fleet.workers.size());
        fleet.workers.push_back({.id = id, .name = fmt::format("w{}", id), .retired = retired});
      }
    });
  };
  add_workers(1, false);
  add_workers(30'000, true);
  const Process agent({sibling_program("hearsay"), "agent", "--quiet", "--fleet", files.file()},
                      {});
  const auto opened = share<std::atomic<bool>>();
  Process worker([&]() -> int {
    const auto handle = must(Worker::open({.fleet = files.file(), .name = "w0", .timeout = 60s}));
    std::ofstream("/proc/self/clear_refs") << 5;  // Forgets the peak so far.
    const std::uint64_t before = os::resident_bytes();
    *opened = true;
    for (const Deadline end = patiently(); !handle->find("w30001");
         std::this_thread::sleep_for(10ms)) {
      if (Clock::now() > end) return 2;
    }
    return own_peak_bytes() < before + 2 * kMiB ? 0 : 1;
  });
  while (!*opened && !worker.poll()) std::this_thread::sleep_for(10ms);
  add_workers(1, false);
  EXPECT_EQ(worker.wait(), 0);
}

TEST(Growing, FarBeyondItsHeadroomKeepsAWorkerWithAFullBufferWithinItsBound) {
  constexpr WorkerId kIds = 9000;
  test::TempFleet files(
      {.workers = 6, .settings = {.delivery_timeout = 5min, .agent_memory = 1024 * kMiB}});
  const Process agent({sibling_program("hearsay"), "agent", "--quiet", "--fleet", files.file()});
  const auto is_full = share<std::atomic<bool>>();
  Process worker([&]() -> int {
    std::ofstream("/proc/self/clear_refs") << 5;  // Forgets the peak so far.
    const std::uint64_t before = os::resident_bytes();
    const auto handle = must(Worker::open({.fleet = files.file(), .name = "w0", .timeout = 60s}));
    const std::vector<std::byte> payload(1000);
    for (WorkerId peer = 1; peer < 6; ++peer) {
      while (handle->try_send(peer, payload)) continue;
    }
    *is_full = true;
    for (bool has_grown = false; !has_grown;) {
      has_grown = handle->find("w8999").has_value();
      const WorkerId ids = has_grown ? kIds : 6;
      for (WorkerId id = 1; id < ids; ++id) {
        std::ignore = handle->presence(id);
        std::ignore = handle->freshest(id);
      }
    }
    fmt::print(stderr, "the worker grew by {} KiB\n", (own_peak_bytes() - before) >> 10);
    return own_peak_bytes() - before <= Settings().worker_memory - 4 * kMiB ? 0 : 1;
  });
  while (!*is_full && !worker.poll()) std::this_thread::sleep_for(10ms);
  files.edit([&](Fleet& fleet) {
    for (WorkerId id = 6; id < kIds; ++id) {
      fleet.workers.push_back(
          {.id = id, .name = fmt::format("w{}", id), .retired = id != kIds - 1});
    }
  });
  EXPECT_EQ(worker.wait(), 0);
}

TEST(Confirming, MessagesThatAreNeverConfirmedCostAWorkerLittleMemory) {
  const test::TempFleet files({.workers = 1});
  const Process agent({sibling_program("hearsay"), "agent", "--quiet", "--fleet", files.file()});
  EXPECT_EQ(
      0, in_child([&] {
        const auto worker = must(Worker::open({files.file(), "w0", Confirm::individual, 60s}));
        const auto pass = [&](int thousands) {
          for (; thousands > 0; --thousands) {
            for (int count = 0; count < 1000; ++count) must(worker->send(0, {}, patiently()));
            for (int count = 0; count < 1000; ++count) {
              const MessageId id = must(worker->receive(patiently())).id;
              if (count % 2 == 1) must(worker->confirm(id));
            }
          }
        };
        pass(200);
        const std::uint64_t before = os::resident_bytes();
        pass(sized(30'000, 3000));
        EXPECT_LT(os::resident_bytes(), before + 2 * kMiB);
      }));
}

// They come out of the allowance for the process itself, which has about 1 MiB to spare. The heap
// is measured, since a first `close` also makes code resident that is in that allowance anyway.
TEST(Closing, WithAllTheOutcomesThatItsAgentKeepsCostsAWorkerLittleMemory) {
  constexpr std::uint64_t kPairs = 17'000;
  const test::TempFleet files({.workers = 2});
  const Process agent({sibling_program("hearsay"), "agent", "--quiet", "--fleet", files.file()});
  const auto sender = must(Worker::open({files.file(), "w0", Confirm::manual, 60s}));
  const auto receiver = must(Worker::open({files.file(), "w1", Confirm::manual, 60s}));
  for (std::uint64_t pair = 0; pair < kPairs; ++pair) {
    must(sender->send(1, {}, patiently(), {.expires = pair == 0 ? kNever : Clock::now()}));
    must(sender->send(1, {}, patiently()));
  }
  MessageId last;
  while (last.number != 2 * kPairs) last = must(receiver->receive(patiently())).id;
  must(receiver->confirm(last));

  const auto heap_bytes = [] { return mallinfo2().uordblks + mallinfo2().hblkhd; };
  const std::size_t before = heap_bytes();
  EXPECT_EQ(sender->close(patiently()).error().code, Errc::undelivered);
  fmt::print("close holds {} KiB\n", (heap_bytes() - before) >> 10);
  EXPECT_LT(heap_bytes(), before + kMiB / 4);
  std::uint64_t number = 0;
  for (const Outcome& outcome : sender->outcomes()) {
    ASSERT_EQ(outcome.first, (MessageId{0, 1, sender->incarnation(), number + 1}));
    number = outcome.last.number;
    ASSERT_EQ(outcome.fate, number > 1 && number % 2 == 1 ? Fate::not_delivered : Fate::delivered);
    ASSERT_TRUE(number == 2 || outcome.last == outcome.first);
  }
  EXPECT_EQ(number, 2 * kPairs);
}

// Batch systems limit a job's memory by limiting its addresses.
TEST(AddressSpace, FourTimesTheDefaultBoundsAreEnoughAndLessIsExplained) {
  const test::TempFleet files({.workers = 8});
  const auto limited = [&](std::uint64_t bytes, std::vector<std::string> command) {
    command.insert(command.begin(),
                   {"/usr/bin/prlimit", fmt::format("--as={}", bytes), sibling_program("hearsay")});
    command.insert(command.end(), {"--fleet", files.file()});
    return Process(command, {.log = files.folder() / "log"});
  };
  const auto expect_explained = [&](Process process) {
    EXPECT_NE(process.wait(), 0);
    std::stringstream log;
    log << std::ifstream(files.folder() / "log").rdbuf();
    EXPECT_TRUE(std::regex_search(log.str(), std::regex("ulimit -v.*takes [0-9]+ more")))
        << log.str();
    std::filesystem::remove(files.folder() / "log");
  };
  expect_explained(limited(2 * Settings().agent_memory, {"agent"}));
  const Process agent = limited(4 * Settings().agent_memory, {"agent"});
  const std::vector<std::string> publish{"publish", "--as", "w0", "x"};
  EXPECT_EQ(limited(4 * Settings().worker_memory, publish).wait(), 0);
  Process receiver =
      limited(4 * Settings().worker_memory, {"receive", "--as", "w1", "--count", "1"});
  EXPECT_EQ(
      limited(4 * Settings().worker_memory, {"send", "--from", "w0", "--to", "w1", "x"}).wait(), 0);
  EXPECT_EQ(receiver.wait(), 0);
  expect_explained(limited(2 * Settings().worker_memory, publish));
}

TEST_F(Bounds, TheSmallestThatStartHold) {
  Settings settings{
      .max_message_bytes = kMiB / 4, .worker_memory = 4 * kMiB, .spill_quota = 16 * kMiB};
  ASSERT_NO_FATAL_FAILURE(raise_until_it_starts(settings, &Settings::worker_memory));
  settings.agent_memory = 16 * kMiB;
  ASSERT_NO_FATAL_FAILURE(raise_until_it_starts(settings, &Settings::agent_memory));
  press(settings, bare_client_bytes());
}

}  // namespace
}  // namespace hearsay::chaos
