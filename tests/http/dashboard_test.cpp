#include "http/dashboard.hpp"

#include <gmock/gmock.h>
#include <httplib.h>

#include <nlohmann/json.hpp>

#include "fake_fleet.hpp"

namespace hearsay::http {
namespace {

using namespace std::chrono_literals;
using nlohmann::json;
using testing::HasSubstr;

class DashboardTest : public testing::Test {
 protected:
  // The client's own 5 s may be too few for a whole matrix under a sanitizer on a busy host.
  DashboardTest() { client.set_read_timeout(60s); }

  json get(const std::string& path, int status = 200) {
    const auto reply = client.Get(path);
    if (!reply) throw std::runtime_error("no reply to " + path);
    EXPECT_EQ(reply->status, status) << path;
    return json::parse(reply->body);
  }

  FakeFleet fleet{500};
  std::unique_ptr<Dashboard> dashboard =
      Dashboard::start(fleet, "127.0.0.1:0", fleet.names()).value();
  httplib::Client client{"127.0.0.1", dashboard->port()};
};

TEST_F(DashboardTest, PassesOnADoubtAboutWhoIsSilent) {
  EXPECT_EQ(get("/api/fleet")["silent_reliable"], true);
  fleet.is_far = true;
  const json answer = get("/api/fleet");
  EXPECT_EQ(answer["view"]["reliable"], true);
  EXPECT_EQ(answer.value("silent_reliable", true), false);
  EXPECT_EQ(answer.value("silent_reliable_in_view", true), false);
}

TEST_F(DashboardTest, AMachineThatIsCountedBeforeItIsListedMakesNoViewPartial) {
  fleet.unlisted = 1;
  EXPECT_EQ(get("/api/fleet")["view"]["quality"], "whole");
  fleet.cut(499);
  EXPECT_EQ(get("/api/fleet")["view"]["quality"], "partial");
}

TEST_F(DashboardTest, SaysWhyItHasNoWaits) {
  EXPECT_EQ(get("/api/waits")["error"], "the first survey is under way");
  EXPECT_THAT(get("/api/waits?over_ms=0", 400)["error"], HasSubstr("from 1 to 10000"));
}

TEST_F(DashboardTest, AnswersOnlyToLoopbackNames) {
  for (const char* host : {"localhost", "LOCALHOST:9000", "127.0.0.1:1", "[::1]:8470"}) {
    EXPECT_EQ(client.Get("/", {{"Host", host}})->status, 200) << host;
  }
  for (const char* host : {"a.test", "127.0.0.1.a.test:80", "localhost.a.test", "[::2]"}) {
    EXPECT_EQ(client.Get("/api/fleet", {{"Host", host}})->status, 403) << host;
  }
}

TEST_F(DashboardTest, ChecksTheHostHoweverLoopbackWasNamed) {
  for (const std::string name : {"localhost", "[::ffff:127.0.0.1]", "0x7f000001"}) {
    const auto named = Dashboard::start(fleet, name + ":0", fleet.names()).value();
    httplib::Client visitor("localhost", named->port());
    EXPECT_TRUE(named->on_loopback()) << name;
    EXPECT_EQ(visitor.Get("/", {{"Host", "a.test"}})->status, 403) << name;
    EXPECT_EQ(visitor.Get("/", {{"Host", name}})->status, 200) << name;
  }
}

TEST_F(DashboardTest, ListsSilentAndUnheardWorkers) {
  json answer = get("/api/fleet");
  ASSERT_EQ(answer["silent"].size(), 1);
  EXPECT_EQ(answer["silent"][0]["id"], FakeFleet::kCrashed);
  EXPECT_EQ(answer["silent"][0]["cause"], "crashed");
  EXPECT_EQ(answer["unheard"][1]["id"], FakeFleet::kQuiet);
  EXPECT_TRUE(get("/api/fleet?silent_ms=3600000")["silent"].empty());
}

TEST_F(DashboardTest, FlagsWorkersWhateverTheThresholds) {
  json flagged = get("/api/fleet?silent_ms=3600000")["flagged"];
  ASSERT_EQ(flagged.size(), 1);
  EXPECT_EQ(flagged[0]["cause"], "crashed");
}

TEST_F(DashboardTest, KeepsIncarnationsApart) {
  json answer = get("/api/worker?name=worker-29");
  EXPECT_TRUE(answer["freshest"]["holders"].empty());
  EXPECT_TRUE(answer["freshest"]["readers"].empty());
  EXPECT_EQ(answer["previous"]["readers"][0]["send_count"], 77);
}

TEST_F(DashboardTest, SaysHowGoodItsViewIs) {
  EXPECT_EQ(get("/api/fleet")["view"]["quality"], "whole");
  fleet.cut(400);
  EXPECT_EQ(get("/api/fleet")["view"]["quality"], "partial");
  EXPECT_EQ(get("/api/fleet")["unheard_machines"].size(), 100);
  fleet.cut(100);
  EXPECT_EQ(get("/api/fleet")["view"]["quality"], "in_view");
  for (json coverage : {get("/api/fleet")["view"], get("/api/worker?name=worker-17")["freshest"]}) {
    EXPECT_EQ(coverage["reliable"], false);
    EXPECT_EQ(coverage["reliable_in_view"], true);
  }
  fleet.cut(1);
  EXPECT_EQ(get("/api/matrix")["view"]["quality"], "unreliable");
  fleet.state = AgentState::stopped;
  EXPECT_EQ(get("/api/members")["view"]["quality"], "stale");
}

TEST_F(DashboardTest, VersionFollowsTheMembers) {
  const json before = get("/api/members")["version"];
  EXPECT_EQ(get("/api/fleet")["members_version"], before);
  fleet.retired = 1;
  EXPECT_NE(get("/api/fleet")["members_version"], before);
}

TEST_F(DashboardTest, GivesHoldersWithExactIncarnations) {
  json answer = get("/api/worker?name=worker-17");
  EXPECT_EQ(answer["newest"], json({{"incarnation", "1152921504606846977"}, {"event", 900}}));
  EXPECT_EQ(answer["freshest"]["holders"].size(), 2);
  EXPECT_EQ(answer["freshest"]["readers"][0]["send_count"], 77);
  EXPECT_TRUE(answer["previous"]["holders"].empty());
}

TEST_F(DashboardTest, SamplesTheViewportInMachineOrder) {
  json answer = get("/api/matrix?row=136&rows=2&column=3998&columns=50");
  EXPECT_EQ(answer["rows"], json({17, 517}));
  EXPECT_EQ(answer["columns"], json({3499, 3999}));
  EXPECT_TRUE(answer["behind_ms"][0][0].is_null());
  EXPECT_TRUE(answer["behind_ms"][1][0].is_number());
  EXPECT_EQ(get("/api/matrix?samples=2")["rows"], json({125, 375}));
  EXPECT_EQ(get("/api/matrix?samples=256")["behind_ms"][255].size(), 256);
  EXPECT_TRUE(get("/api/matrix?row=4000")["rows"].empty());
}

TEST_F(DashboardTest, NamesWhatIsWrongWithARequest) {
  const auto error = [&](const char* path, int status) -> std::string {
    return get(path, status)["error"];
  };
  EXPECT_EQ(error("/api/matrix?samples=257", 400), "samples must be a whole number from 1 to 256");
  EXPECT_THAT(error("/api/matrix?row=-1", 400), HasSubstr("row must"));
  EXPECT_THAT(error("/api/matrix?columns=0", 400), HasSubstr("columns must"));
  EXPECT_THAT(error("/api/fleet?silent_ms=1s", 400), HasSubstr("silent_ms must"));
  EXPECT_EQ(error("/api/worker", 400), "name is required");
  EXPECT_THAT(error("/api/worker?name=%FF", 404), HasSubstr("no worker is named"));
  EXPECT_THAT(error("/api/other", 404), HasSubstr("/api/fleet"));
}

TEST(StampHistory, StaysSmallAndErrsLongByAtMostAQuarter) {
  StampHistory history;
  const auto moment = [](std::uint64_t step) { return Clock::time_point(100ms * step); };
  for (std::uint64_t step = 1; step <= 36'000; ++step) {
    history.record({{}, {1, step}}, moment(step));
  }
  const auto column = history.column(1, moment(36'000));
  EXPECT_LE(column.sightings.size(), 60);
  EXPECT_GE(history.reach(moment(36'000)), 5min);
  EXPECT_EQ(column.behind({1, 36'000}), 0s);
  for (std::uint64_t steps = 0; steps < 3000; ++steps) {
    const Duration truth = 100ms * (steps + 1);
    ASSERT_GE(column.behind({1, 35'999 - steps}), truth);
    ASSERT_LE(column.behind({1, 35'999 - steps}), truth * 5 / 4);
  }
  EXPECT_EQ(column.behind({1, 1}), history.reach(moment(36'000)));
}

TEST(StampHistory, RemembersWhatARestartedAgentForgot) {
  StampHistory history;
  const Clock::time_point start;
  history.record({{2, 1}}, start);
  history.record({}, start + 1s);
  history.record({{1, 5}}, start + 2s);
  EXPECT_EQ(history.column(0, start + 3s).behind({1, 900}), 3s);
  EXPECT_EQ(history.column(7, start + 3s).behind({1, 900}), 0s);
}

}  // namespace
}  // namespace hearsay::http
