#include "base/metrics.hpp"

#include <gmock/gmock.h>
#include <httplib.h>

#include <fstream>
#include <regex>

#include "http/metrics_server.hpp"

namespace hearsay::http {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

Status busy_agent() {
  Status status{.state = AgentState::running, .coverage = {499, 500, 3ms, true}};
  for (MachineId id = 0; id < 500; ++id) {
    status.machines.push_back({.machine = id, .witness = id < 5, .heard = id != 2});
  }
  status.links = {{1, LinkState::up, 2ms, 10},
                  {2, LinkState::suspect, 9s, 5},
                  {3, LinkState::up},
                  {4, LinkState::connecting}};
  status.version = "1.2.3";
  status.queues = {{7, 12, 1500ms, 4096, 64, 3}, {8}};
  status.stuck = {{7, 16, Obstacle::receiver_full, 4s, 1}, {8, 17, Obstacle::receiver_full, 2s, 1}};
  status.stuck_totals = {{Obstacle::receiver_full, 2, 4s}};
#define HEARSAY_ADD(name, is_counter, help) \
  status.metrics.push_back({#name, help, is_counter, 250000});
  HEARSAY_METRICS(HEARSAY_ADD)
#undef HEARSAY_ADD
  return status;
}

httplib::Response get(const Status& status, const char* path) {
  const auto names = [](WorkerId id) { return id == 7 ? "ingest-7" : "a\"b\\c\nd"; };
  const auto workers = [](const Status&) {
    return [](WorkerId first) -> std::vector<WorkerFigures> {
      const Presence crashed{
          .cause = Cause::crashed, .unheard_for = Duration::max(), .restarts = 4};
      if (first > 7) return {};
      return {{{7, "ingest-7", 0, "m0"}, crashed, true}};
    };
  };
  const auto machines = [](const Status&) { return MachineFigures{.unheard = {"m2"}}; };
  const auto waits = [] {
    WaitTable table;
    table.note({0, 0, 0, 5 * kMillisecond, 45 * kMillisecond}, 100);
    table.note({0, 0, 0, 250 * kMillisecond}, 2);
    return table;
  };
  const auto server =
      MetricsServer::start(
          "127.0.0.1:0", [&] { return status; }, names, workers, machines, {}, waits)
          .value();
  const auto result = httplib::Client("127.0.0.1", server->port()).Get(path);
  return result ? *result : httplib::Response();
}

std::string source_file(const std::string& path) {
  std::ifstream file(HEARSAY_SOURCE_DIR "/" + path);
  return {std::istreambuf_iterator<char>(file), {}};
}

std::vector<std::string> captures(const std::string& text, const char* pattern) {
  const std::regex expression(pattern);
  return {std::sregex_token_iterator(text.begin(), text.end(), expression, 1), {}};
}

bool promtool_accepts(const std::string& text) {
  FILE* input = ::popen("promtool check metrics", "w");
  std::fputs(text.c_str(), input);
  return ::pclose(input) == 0;
}

TEST(Metrics, ReportTheStatus) {
  const std::string text = get(busy_agent(), "/metrics").body;
  for (const std::string line : {
           R"(hearsay_queue_unread{worker_id="7",worker="ingest-7"} 12)",
           R"(hearsay_queue_unread{worker_id="8",worker="a\"b\\c\nd"} 0)",
           R"(hearsay_queue_oldest_unread_seconds{worker_id="7",worker="ingest-7"} 1.5)",
           R"(hearsay_queue_spilled_bytes{worker_id="7",worker="ingest-7"} 4096)",
           R"(hearsay_send_refusals_total{worker_id="7",worker="ingest-7"} 3)",
           R"(hearsay_links{state="up"} 2)",
           R"(hearsay_links{state="down"} 0)",
           R"(hearsay_stuck_channels{obstacle="receiver_full"} 2)",
           R"(hearsay_stuck_longest_seconds{obstacle="receiver_full"} 4)",
           R"(hearsay_worker_up{worker_id="7",worker="ingest-7",machine="m0",cause="crashed"} 0)",
           R"(hearsay_worker_restarts_total{worker_id="7",worker="ingest-7",machine="m0"} 4)",
           R"(hearsay_worker_unheard_seconds{worker_id="7",worker="ingest-7",machine="m0"} +Inf)",
           R"(hearsay_build_info{version="1.2.3"} 1)",
           R"(hearsay_message_wait_seconds_bucket{le="0.25"} 250000)",
           R"(hearsay_message_wait_seconds_bucket{le="+Inf"} 250000)",
           R"(hearsay_slow_messages_total{holdup="window"} 250000)",
           "hearsay_message_wait_seconds_sum 0.25",
           R"(hearsay_machine_unheard{machine="m2"} 1)",
           "hearsay_links_broken 1",
           "hearsay_link_queued_bytes 15",
           "hearsay_machines_heard 499",
           "hearsay_witnesses 5",
           "hearsay_witnesses_heard 4",
           "hearsay_frames_sent_total 250000",
           "hearsay_sync_seconds_total 0.25",
       }) {
    EXPECT_THAT(text, HasSubstr("\n" + line + "\n"));
  }
}

TEST(Metrics, DoNotGrowWithTheFleet) {
  Status large = busy_agent();
  for (MachineId id = 500; id < 1000; ++id) {
    large.machines.push_back({id});
    large.links.push_back({id});
    large.stuck.push_back({7, id});
  }
  EXPECT_EQ(std::ranges::count(get(large, "/metrics").body, '\n'),
            std::ranges::count(get(busy_agent(), "/metrics").body, '\n'));
}

// Every mix of five machines that are down, or serve no metrics.
TEST(Metrics, HaveEachMachinesWorkersExactlyOnce) {
  constexpr MachineId kMachines = 5;
  for (unsigned mix = 0; mix < 1U << 2 * kMachines; ++mix) {
    Status status{.state = AgentState::running, .coverage = {.reliable = true}};
    for (MachineId id = 0; id < kMachines; ++id) {
      status.machines.push_back({.machine = id,
                                 .heard = (mix >> id & 1) != 0,
                                 .serves_metrics = (mix >> kMachines >> id & 1) != 0});
    }
    std::vector<MachineId> exported;
    for (const MachineStatus& machine : status.machines) {
      status.machine = machine.machine;
      if (machine.heard && machine.serves_metrics)
        std::ranges::copy(exported_machines(status), std::back_inserter(exported));
    }
    if ((mix & mix >> kMachines) == 0) continue;
    ASSERT_THAT(exported, testing::UnorderedElementsAre(0, 1, 2, 3, 4)) << mix;
  }
}

TEST(Metrics, OfACutOffAgentHaveOthersWorkersOnlyIfItIsAWitness) {
  Status status{.machine = 1, .state = AgentState::running};
  status.machines = {{0}, {.machine = 1, .heard = true}, {2}};
  EXPECT_THAT(exported_machines(status), testing::ElementsAre(1));
  status.machines[1].witness = true;
  EXPECT_THAT(exported_machines(status), testing::ElementsAre(0, 1, 2));
  status.state = AgentState::stopped;
  EXPECT_TRUE(exported_machines(status).empty());
}

TEST(Metrics, OfAMinorityHaveTheLostMachinesUnlessItIsUnderATenth) {
  Status status{.machine = 1, .state = AgentState::running, .coverage = {2, 20, {}, false, true}};
  status.machines = {
      {0}, {.machine = 1, .heard = true}, {.machine = 2, .heard = true, .serves_metrics = true}};
  EXPECT_THAT(exported_machines(status), testing::ElementsAre(0, 1));
  status.coverage.machines = 21;
  EXPECT_THAT(exported_machines(status), testing::ElementsAre(1));
}

TEST(Metrics, NameEveryLostMachineButTheWorkersOfOnlyTheNearest) {
  Status status{.machine = 999, .state = AgentState::running};
  for (MachineId id = 0; id < 999; ++id) status.machines.push_back({id});
  status.machines[5].heard = true;
  status.machines.push_back({.machine = 999, .heard = true});
  status.machines.back().witness = true;
  EXPECT_EQ(exported_machines(status).size(), 1000U);
  EXPECT_THAT(machines_in_detail(status),
              testing::ElementsAre(5, 991, 992, 993, 994, 995, 996, 997, 998, 999));
}

TEST(Metrics, HaveTheWaitByStage) {
  const std::string text = get(busy_agent(), "/metrics").body;
  for (const char* line : {"\nhearsay_message_stage_seconds_total{stage=\"slot\"} 1\n",
                           "\nhearsay_message_stage_seconds_total{stage=\"wire\"} 4.5\n",
                           "\nhearsay_late_message_stage_seconds_total{stage=\"slot\"} 0.5\n",
                           "\nhearsay_late_message_stage_seconds_total{stage=\"wire\"} 0\n"})
    EXPECT_THAT(text, HasSubstr(line));
}

TEST(Metrics, PassPromtool) {
  const std::string text = get(busy_agent(), "/metrics").body;
  EXPECT_TRUE(promtool_accepts(text));
  EXPECT_FALSE(promtool_accepts(text + "hearsay_without_help 1\n"));
}

TEST(Metrics, CoverWhatTheAlertsRead) {
  const std::string text = get(busy_agent(), "/metrics").body;
  const auto used = captures(source_file("ops/alerts.yml"), R"((hearsay_\w+))");
  ASSERT_FALSE(used.empty());
  for (const std::string& name : used)
    EXPECT_THAT(text, testing::ContainsRegex("\n" + name + "[ {]"));
}

TEST(Metrics, AndAlertsAreAllDocumented) {
  const std::string manual = source_file("docs/reference/monitoring.md");
  for (const auto& names : {captures(get(busy_agent(), "/metrics").body, R"(# TYPE (\w+))"),
                            captures(source_file("ops/alerts.yml"), R"(- alert: (\w+))")}) {
    ASSERT_FALSE(names.empty());
    for (const std::string& name : names) {
      EXPECT_NE(manual.find("| `" + name + "` |"), manual.npos) << name;
    }
  }
}

TEST(Ready, SaysWhyNot) {
  Status status = busy_agent();
  EXPECT_EQ(get(status, "/ready").status, 200);
  status.coverage = {1, 500, 3ms, false};
  EXPECT_EQ(get(status, "/ready").status, 200) << "a cut-off agent still serves its own workers";

  status.coverage.agent_age = 2s;
  EXPECT_EQ(get(status, "/ready").status, 503);
  EXPECT_THAT(get(status, "/ready").body, HasSubstr("stalled"));
  EXPECT_THAT(get(status, "/metrics").body, HasSubstr("\nhearsay_ready 0\n"));

  status = {.state = AgentState::waiting, .waiting_for = {2, 4}};
  EXPECT_EQ(get(status, "/ready").body, "not ready: waiting for witnesses, by machine id: 2 4\n");
  EXPECT_EQ(get({}, "/ready").status, 503);
  EXPECT_EQ(get(status, "/other").status, 404);
}

}  // namespace
}  // namespace hearsay::http
