// Runs hearsay-lone-agent at a small size, and has its script make each fault that it should find.
#include <gtest/gtest.h>

#include <fstream>
#include <nlohmann/json.hpp>

#include "spawn/process.hpp"
#include "support/temp_fleet.hpp"

namespace hearsay {
namespace {

struct LoneRun {
  explicit LoneRun(const std::vector<std::string>& more,
                   const std::vector<std::string>& environment = {}) {
    const test::TempFolder folder;
    std::vector<std::string> command{sibling_program("hearsay-lone-agent"),
                                     "--json",
                                     "--machines=40",
                                     "--rate=100",
                                     "--warmup=1",
                                     "--seconds=2",
                                     "--idle=1"};
    command.insert(command.end(), more.begin(), more.end());
    Process process(command, {.log = folder.path() / "log", .environment = environment});
    process.wait();
    code = process.exit_code();
    std::ifstream lines(folder.path() / "log");
    for (std::string line; std::getline(lines, line); log += line + "\n") {
      if (line.starts_with('{')) figures = nlohmann::json::parse(line);
    }
  }

  std::optional<int> code;
  std::string log;
  nlohmann::json figures;
};

TEST(LoneAgent, CarriesMessagesAndHearsAllWhileScriptedWorkersRestartAndMove) {
  const LoneRun run({"--churn=10", "--silence=30"});
  ASSERT_EQ(run.code, 0) << run.log;
  for (const char* figure :
       {"/start/out_kb/epochs", "/start/out_kb/record", "/load/cpu_us_per_message/total",
        "/load/out_bytes_per_message/payloads", "/load/out_bytes_per_message/differences",
        "/load/out_bytes_per_message/relayed", "/load/out_bytes_per_message/life",
        "/load/out_bytes_per_message/claims", "/load/out_bytes_per_message/rows",
        "/load/out_bytes_per_message/bases", "/load/out_bytes_per_message/links",
        "/load/starts_per_s", "/load/record_entries_per_s", "/idle/out_kb_per_s/total",
        "/memory/agent_mib/mailboxes", "/memory/agent_mib/shared view"}) {
    EXPECT_GT(run.figures.value(nlohmann::json::json_pointer(figure), 0.0), 0)
        << figure << " in " << run.log;
  }
}

// Each stopped worker hears from more senders than it has contacts for.
const std::vector<std::string> kStoppedReaders{"--pause=workers", "--pause-ms=1500"};
const std::vector<std::string> kFewContacts{"HEARSAY_TUNING=most_contacts=100"};

TEST(LoneAgent, LosesNothingThatTheAgentTurnsAway) {
  const LoneRun run(kStoppedReaders, kFewContacts);
  ASSERT_EQ(run.code, 0) << run.log;
  EXPECT_GT(run.figures.at("setbacks").at("resent_in"), 0) << run.log;
}

TEST(LoneAgent, FindsAGapInAChannel) {
  std::vector<std::string> options = kStoppedReaders;
  options.emplace_back("--fault=give-up");
  const LoneRun run(options, kFewContacts);
  ASSERT_EQ(run.code, 1) << run.log;
  EXPECT_NE(run.figures.at("faults").dump().find("after a gap"), std::string::npos) << run.log;
}

void expect_found(const std::string& fault, std::string_view words) {
  const LoneRun run({"--fault=" + fault});
  ASSERT_EQ(run.code, 1) << run.log;
  EXPECT_NE(run.figures.at("faults").dump().find(words), std::string::npos) << run.log;
}

TEST(LoneAgent, FindsAMachineThatIsNotHeard) { expect_found("mute", "went unheard"); }
TEST(LoneAgent, FindsAMessageLostOnItsWayIn) { expect_found("lose-in", "reached real workers"); }
TEST(LoneAgent, FindsAMessageLostOnItsWayOut) {
  expect_found("lose-out", "reached scripted workers");
}
TEST(LoneAgent, FindsADamagedPayload) { expect_found("garble", "damaged"); }
TEST(LoneAgent, FindsAMessageWithoutItsKnowledge) {
  expect_found("overstate", "without their knowledge");
}
TEST(LoneAgent, FindsSegmentsThatAreNotRelayed) { expect_found("lose-relayed", "relayed"); }
TEST(LoneAgent, FindsClaimsThatAreNotTaken) { expect_found("no-claims", "best holders"); }
TEST(LoneAgent, FindsRowsThatAreNotTaken) { expect_found("no-rows", "rows that"); }

}  // namespace
}  // namespace hearsay
