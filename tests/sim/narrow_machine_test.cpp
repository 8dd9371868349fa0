// Promise 7 for a machine whose one link to the network is narrow, in a busy fleet.
#include <gtest/gtest.h>

#include "protocol/links/greeting.hpp"
#include "protocol/record/record_service.hpp"
#include "sim/world/agent_process.hpp"
#include "sim/world/load.hpp"

namespace hearsay::sim::narrow_machine_test {
namespace {

TEST(NarrowMachine, IsNotStarvedByTheBasesOfOthersTraffic) {
  constexpr WorkerId kWorkers = 400;
  constexpr std::size_t kNarrow = 15;
  Fleet fleet = make_fleet(kNarrow + 1, kWorkers);
  fleet.settings = {.max_message_bytes = 1 << 10};
  Rig rig(fleet);
  ASSERT_TRUE(rig.boot());
  // Of that machine's workers, only the first takes part.
  std::vector<Load::Flow> flows{{{kNarrow, kNarrow + 1}, {0, kNarrow}, 16, 10}};
  for (WorkerId from = 0; from < kWorkers; from += kNarrow + 1) {
    for (const WorkerId step : {1, 3, 7, 12, 18}) {
      const WorkerId to = (from + step * (kNarrow + 1)) % kWorkers;
      flows.push_back({{from, from + kNarrow}, {to, to + kNarrow}, 16, 4});
    }
  }
  Load load(rig);
  load.run(flows, 3 * kSecond, 10 * kMillisecond);
  rig.network.divide([](const Station& station) { return station.index == kNarrow; },
                     Bottleneck(105'000, 200 * kMillisecond));
  load.run(flows, 10 * kSecond, 10 * kMillisecond);
  const Load::Result result = load.run(flows, 10 * kSecond, 10 * kMillisecond);
  EXPECT_GT(result.received_from[kNarrow], 50U);
  EXPECT_EQ(result.failed, 0U);
}

TEST(NarrowMachine, LinksAtOnceThoughItMissedOneChangeOfALargeFleet) {
  constexpr std::size_t kNarrow = 7;
  Fleet fleet = make_fleet(kNarrow + 1, kNarrow + 1);
  for (WorkerId id = kNarrow + 1; id < 4000; ++id)
    fleet.workers.push_back({.id = id, .name = fmt::format("w{}", id), .retired = true});
  Rig rig(fleet);
  for (Computer& computer : rig.computers) ASSERT_TRUE(computer.start_agent());
  rig.run_for(3 * kSecond);
  rig.network.divide([](const Station& station) { return station.index == kNarrow; },
                     Bottleneck(30'000, 100 * kMillisecond));
  Computer& narrow = rig.computers[kNarrow];
  narrow.kill_agent();
  fleet.workers.push_back({.id = 4000, .name = "newcomer"});
  rig.computers[0].install(fleet);
  rig.run_for(kSecond);
  ASSERT_TRUE(narrow.start_agent());
  const RecordService& record = narrow.agent()->record();
  EXPECT_TRUE(rig.run_until([&] { return record.current().workers.find("newcomer") != nullptr; },
                            2 * kSecond));
}

TEST(NameSums, LeaveInEveryContradictionAndMove) {
  const Fleet own = make_fleet(200, 1000);
  Stays stays;
  const auto agrees_after = [&](const std::function<void(Fleet&)>& change) {
    Fleet peers = own;
    change(peers);
    Buffer sums;
    put_name_sums(sums, own);
    Reader sums_in(sums.bytes().subspan(kRecordHeaderBytes));
    Buffer names;
    put_names(names, peers, true, take_name_sums(sums_in));
    EXPECT_LT(names.size(), 600U);
    Reader names_in(names.bytes().subspan(kRecordHeaderBytes));
    return check_names(names_in, own, stays).has_value();
  };
  EXPECT_FALSE(agrees_after([](Fleet& fleet) { fleet.machines[130].name = "rival"; }));
  EXPECT_FALSE(agrees_after(
      [](Fleet& fleet) { std::swap(fleet.workers[998].name, fleet.workers[999].name); }));
  EXPECT_TRUE(agrees_after([](Fleet& fleet) { fleet.workers[500].moves = 3; }));
  EXPECT_EQ(stays.moves_of(500), 3U);
}

}  // namespace
}  // namespace hearsay::sim::narrow_machine_test
