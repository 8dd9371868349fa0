// Short runs with real agents and workers. They assert what arrived, never how fast.
#include <gtest/gtest.h>

#include "bench/results/summary.hpp"
#include "bench/run/hearsay_system.hpp"
#include "bench/run/host.hpp"
#include "bench/runs.hpp"
#include "support/temp_fleet.hpp"

namespace hearsay::bench {
namespace {

using namespace std::chrono_literals;

const RunOptions kNoGenerator{.generator_seconds = 0};
const Plan kLightLoad{.warmup = 0, .seconds = 1, .rate = 200};

Summary run_clean(const Plan& plan, std::size_t workers, const RunOptions& options = kNoGenerator) {
  Summary summary = summarise(run_here(plan, {.machines = 2, .workers = workers}, options));
  EXPECT_TRUE(clean(summary)) << summary;
  EXPECT_GT(summary["received"], 0);
  return summary;
}

TEST(Run, CarriesTheLoadInEveryWindow) {
  const Plan plan{.warmup = 1, .seconds = 1, .windows = 2, .rate = 200, .tick = true};
  const Summary summary = run_clean(plan, 6, {});
  for (const Summary& window : summary["windows"]) {
    EXPECT_NEAR(window["sent"], 1200, 150);
    EXPECT_EQ(window["received"], window["sent"]);
  }
  for (const char* field :
       {"stamps_checked", "cpu_us_per_message", "generator_cpu_us_per_message", "exact_share",
        "worker_peak_mib", "worker_library_mib", "agent_peak_mib"}) {
    EXPECT_GT(summary[field], 0) << field;
  }
  for (const char* field : {"traced", "measured", "from_intended"})
    EXPECT_GT(summary["time"]["stages_ms"]["slowest_1%"][field], 0) << field;
}

TEST(Run, StreamsEmptyPayloads) {
  const Plan plan{.test = Workload::stream, .warmup = 0, .seconds = 1, .payload = 0};
  EXPECT_GT(run_clean(plan, 2)["messages_per_s"], 0);
}

TEST(Run, StreamsFromManyToManyAndFromThreads) {
  for (const auto count : {&Plan::senders, &Plan::receivers, &Plan::threads}) {
    Plan plan{.test = Workload::stream, .warmup = 0, .seconds = 1, .payload = 64};
    plan.*count = 3;
    const Summary summary = run_clean(plan, 4);
    EXPECT_EQ(summary["received"], summary["sent"]);
  }
}

TEST(Run, PassesChainsOnForTheirHops) {
  const Plan plan{.warmup = 0, .seconds = 3, .rate = 0, .chains = {2, 6}, .chain_rate = 20};
  const Summary summary = run_clean(plan, 5);
  int least = 0;
  int most = 0;
  for (const Summary& chains : summary["chains"]) {
    EXPECT_NEAR(chains["started"], 250, 60);
    // On a stalled host, the end of the run may cut the last ones short.
    const int finished = chains["started"].get<int>() - chains["unfinished"].get<int>();
    EXPECT_GT(finished, 0);
    least += finished * chains["hops"].get<int>();
    most += chains["started"].get<int>() * chains["hops"].get<int>();
  }
  EXPECT_GE(summary["sent"], least);
  EXPECT_LE(summary["sent"], most);
}

TEST(Run, RestartsAgentsUnderTheirWorkers) {
  using enum Outage::Kind;
  const Plan plan{.warmup = 0,
                  .seconds = 5,
                  .rate = 100,
                  .failing = {2, 3},
                  .outages = {{restart, 1s, 2s}, {rolling, 3s, 4s}}};
  const Summary summary = summarise(run_here(plan, {.machines = 4, .workers = 8}, kNoGenerator));
  EXPECT_TRUE(clean(summary)) << summary;
  EXPECT_GE(summary["outages"][0]["own"]["max_ms"], 100);
  EXPECT_GT(summary["outages"][1]["own"]["sent"], 0);
}

TEST(Run, RestartsWorkersAndUpgradesAgentsWithNoLossToTheRest) {
  const Plan plan{
      .warmup = 0, .seconds = 2, .windows = 2, .rate = 100, .churn = 10, .upgrade_batch = 2};
  const Summary summary = summarise(run_here(plan, {.machines = 4, .workers = 10}, kNoGenerator));
  EXPECT_TRUE(clean(summary)) << summary;
  EXPECT_EQ(summary["restarts"], 4);
  EXPECT_GT(summary["faulted"]["received"], 0);
  EXPECT_GE(summary["worst_window_p99_ms"], summary["p99_ms"]);
}

TEST(Run, MovesAndRenamesWorkersAndReplacesMachinesWithNoLossToTheRest) {
  const Plan plan{.warmup = 1, .seconds = 3, .windows = 2, .rate = 50, .churn = 7, .replace = 25};
  const Summary summary =
      summarise(run_here(plan, {.machines = 8, .workers = 24}, {.generator_seconds = 1}));
  EXPECT_TRUE(clean(summary)) << summary;
  // One of ten gives way to a newcomer, and the two machines had six workers.
  EXPECT_EQ(summary["restarts"], 9 + 6);
  EXPECT_LT(summary.at("move_max_ms"), kInfiniteMs);
  EXPECT_LT(summary.at("new_machine_max_ms"), kInfiniteMs);
}

TEST(Run, TimesRoundTrips) {
  const Plan plan{.test = Workload::pingpong, .warmup = 0, .seconds = 1, .payload = 128};
  EXPECT_LT(run_clean(plan, 2)["rtt_p50_us"], kInfiniteMs);
}

TEST(Run, PilesUpABacklogAndDrainsIt) {
  const Plan plan{.test = Workload::backlog,
                  .warmup = 0,
                  .seconds = 300,
                  .rate = 100,
                  .payload = 256,
                  .backlog = 100'000};
  const Summary summary = run_clean(plan, 4);
  EXPECT_EQ(summary["backlog_peak"], 100'000);
  EXPECT_EQ(summary["backlog_drained"], 100'000);
}

TEST(Run, JudgesAnswersWhileWorkersFail) {
  const Summary summary = run_clean({.warmup = 0, .seconds = 5, .rate = 100, .queries = true}, 12);
  EXPECT_EQ(summary["kills"], 2);
  EXPECT_GT(summary["answers_checked"], 0);
  EXPECT_GT(summary["faulted"]["sent"], 0);
}

TEST(Run, FailsAMachineAndBringsItBack) {
  using enum Outage::Kind;
  const Plan plan{
      .warmup = 0,
      .seconds = 6,
      .rate = 100,
      .failing = {1},
      .outages = {{freeze, 1s, 1200ms}, {kill, 2200ms, 2200ms}, {power, 3200ms, 3500ms}}};
  const Summary summary = summarise(run_here(plan, {.machines = 3, .workers = 6}, kNoGenerator));
  EXPECT_TRUE(clean(summary)) << summary;
  EXPECT_EQ(summary["outages"].size(), 3U);
  EXPECT_GE(summary["timeline"]["faulted_p99_ms"][1], 100);  // Nothing passes a frozen agent.
  EXPECT_EQ(summary["timeline"]["faulted_lost"].back(), 0);
}

TEST(Run, ComparesWindowsWithAndWithoutQueries) {
  const Plan plan{.warmup = 0,
                  .seconds = 1,
                  .windows = 5,
                  .rate = 100,
                  .queries = true,
                  .alternate_queries = true};
  const Summary summary = run_clean(plan, 4);
  EXPECT_GT(summary["query_effect"]["with"]["asking_machine_p99_ms"], 0);
  EXPECT_GT(summary["query_effect"]["without"]["asking_machine_p99_ms"], 0);
  EXPECT_GT(summary["windows"][1]["asker_cores"], summary["windows"][2]["asker_cores"]);
}

// Confirms its hundredth message without handing it over.
class LosingSystem : public HearsaySystem {
  class LosingEndpoint : public Endpoint {
   public:
    explicit LosingEndpoint(std::unique_ptr<Endpoint> real) : real_(std::move(real)) {}
    bool send(WorkerId peer, Bytes payload, Deadline deadline) override {
      return real_->send(peer, payload, deadline);
    }
    std::optional<Message> receive(Deadline deadline) override {
      const auto message = real_->receive(deadline);
      if (!message || ++count_ != 100) return message;
      confirm(message->id);
      return std::nullopt;
    }
    void confirm(const MessageId& id) override { real_->confirm(id); }
    Stamp knows(WorkerId q) override { return real_->knows(q); }
    std::vector<Outcome> outcomes() override { return real_->outcomes(); }

   private:
    std::unique_ptr<Endpoint> real_;
    int count_ = 0;
  };

 public:
  using HearsaySystem::HearsaySystem;
  std::unique_ptr<Endpoint> open(WorkerId worker) override {
    return std::make_unique<LosingEndpoint>(HearsaySystem::open(worker));
  }
};

TEST(Run, CatchesAMessageLostInSilence) {
  const test::TempFleet fleet({.machines = 2, .workers = 2});
  LosingSystem system(fleet.file(), 60s, false);
  Plan plan = kLightLoad;
  system.fit(plan);
  SoloLink link(60s);
  const Summary summary = summarise(run_host(plan, all_machines(plan), system, link));
  EXPECT_EQ(summary["lost"], 2);
  EXPECT_EQ(summary["violations_by_kind"]["outcome"], 1);
}

class FleetRun : public testing::Test {
 protected:
  [[nodiscard]] FleetPart part(const std::string& machine) const {
    return {.fleet = fleet_.file(),
            .machines = {machine},
            .control_port = control_.number(),
            .output = fleet_.folder() / (machine + ".json")};
  }
  void follow(const std::string& machine, const Plan& plan) {
    followers_.spawn(Role::host, machine,
                     [&] { run_fleet_part(plan, part(machine), kNoGenerator); });
  }

  test::TempFleet fleet_{{.machines = 3, .workers = 6}};
  ReservedPort control_ = must(ReservedPort::reserve());
  Children followers_;
};

TEST_F(FleetRun, MergesOnTheLeaderAsFromTheFiles) {
  follow("m1", kLightLoad);
  follow("m2", kLightLoad);
  const Summary led = summarise(run_fleet_part(kLightLoad, part("m0"), kNoGenerator).value());
  EXPECT_TRUE(clean(led)) << led;
  EXPECT_EQ(led["hosts"], 3);
  EXPECT_GT(led["clock_error_ms"], 0);

  followers_.await(Role::host, Clock::now() + 30s);
  const Summary merged =
      summarise(merge_files({part("m0").output, part("m1").output, part("m2").output}));
  for (const char* field : {"sent", "received", "p99_ms", "machine_p99_ms", "timeline"}) {
    EXPECT_EQ(merged[field], led[field]) << field;
  }
}

TEST_F(FleetRun, MovesAWorkerToAnotherHostAndReplacesAMachine) {
  fleet_.edit([&](Fleet& fleet) {
    const std::string address = fleet_.reserve_address();
    fleet.machines.push_back(
        {.id = 3, .name = "m3", .address = address, .listen = address, .witness = true});
    for (WorkerId id = 6; id < 21; ++id) {
      fleet.workers.push_back(
          {.id = id, .name = "w" + std::to_string(id), .machine = static_cast<MachineId>(id % 4)});
    }
  });
  const Plan plan{.warmup = 1, .seconds = 8, .rate = 50, .churn = 6, .replace = 30};
  for (const char* machine : {"m1", "m2", "m3"}) follow(machine, plan);
  const Summary led = summarise(run_fleet_part(plan, part("m0"), kNoGenerator).value());
  EXPECT_TRUE(clean(led)) << led;
  EXPECT_EQ(led["restarts"], 9 + 5);
  EXPECT_LT(led.at("move_max_ms"), kInfiniteMs);
}

TEST_F(FleetRun, GoesAheadWithoutAHostThatWasGivenOtherOptions) {
  follow("m1", kLightLoad);
  follow("m2", {.rate = 5});
  const RunOptions options{.start_timeout = 10s, .generator_seconds = 0};
  const Summary led = summarise(run_fleet_part(kLightLoad, part("m0"), options).value());
  EXPECT_EQ(led["machines_absent"], Summary({2}));
  EXPECT_FALSE(clean(led));
  EXPECT_GT(led["received"], 0);
  EXPECT_EQ(led["lost"], 0);
  EXPECT_EQ(led["faulted"]["failed"], led["faulted"]["sent"]);
}

}  // namespace
}  // namespace hearsay::bench
