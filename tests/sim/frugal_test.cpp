// What an agent gives up at the least bounds, and how a worker reads more rows than it may map.
#include "sim/channel_fixture.hpp"
#include "sim/world/load.hpp"
#include "sim/world/lone_context.hpp"

namespace hearsay::sim::frugal_test {
namespace {

class Frugal : public Channels {
 protected:
  static void lower_to_the_least(Fleet& file) {
    for (std::uint64_t& bytes = file.settings.agent_memory; const int shift : {24, 20, 16}) {
      do bytes -= std::uint64_t{1} << shift;
      while (plan_memory(file, 0, nullptr));
      bytes += std::uint64_t{1} << shift;
    }
  }
  // Of the first machine, while it floods the second over a link with a large window.
  std::uint64_t largest_frame() {
    for (const std::size_t from : {0, 1})
      rig->network.path(computer(from).station, computer(1 - from).station).delay = kMillisecond;
    Load load(*rig);
    std::uint64_t largest = 0;
    for (int step = 0; step < 3000; ++step) {
      const Metrics before = metrics(0);
      load.run({{{0, 1}, {1, 2}, 1 << 20, 0}}, 100 * kMicrosecond, 100 * kMicrosecond);
      if (const std::uint64_t frames = metrics(0).frames_sent - before.frames_sent; frames != 0)
        largest = std::max(largest, (metrics(0).bytes_sent - before.bytes_sent) / frames);
    }
    return largest;
  }
};

TEST_F(Frugal, OnlyAnAgentThatHasNoRoomOtherwiseIs) {
  Fleet file = make_fleet(500, 4000);
  file.settings = {};
  EXPECT_EQ(plan_memory(file, 0, nullptr)->comforts, Comforts());
  lower_to_the_least(file);
  EXPECT_EQ(plan_memory(file, 0, nullptr)->comforts, kFrugal);
}

TEST_F(Frugal, ItKeepsFewBases) {
  HighsPool pool;
  Bases bases(pool);
  for (std::uint64_t id = 1; id <= 64; ++id) bases.keep(bases.successor(id), kFrugal.bases);
  EXPECT_EQ(bases.bytes(1), kFrugal.bases * Reference::bytes_for(1));
}

TEST_F(Frugal, ItsFramesAreSmall) {
  Fleet file = make_fleet(2, 2);
  file.settings = {};
  start(file);
  const std::uint64_t usual = largest_frame();
  // Just below the least that needs no frugality, since the simulator allows no margin.
  while (plan_memory(file, 0, nullptr)->comforts != kFrugal) file.settings.agent_memory -= 64 << 10;
  start(file);
  const std::uint64_t frugal = largest_frame();
  EXPECT_GT(usual, 200U << 10);
  EXPECT_LT(frugal, 170U << 10);
}

TEST_F(Channels, ARowsPagesCountTowardsWhatAWorkerMaps) {
  Fleet file = make_fleet(2, 600);
  file.settings = {};
  for (WorkerEntry& worker : file.workers) worker.retired = worker.id >= 2;
  rig = std::make_unique<Rig>(make_fleet(2, 2));
  for (Computer& one : rig->computers) one.fleet = file;
  ASSERT_TRUE(rig->boot());
  rig->require_delivery(0, 1);
  View view = computer(0).view().value();
  computer(0).asked_rows.insert(1);
  const auto knows = [&] { return view.matrix_cell(1, 0, computer(0).now()).stamp.known(); };
  ASSERT_TRUE(rig->run_until(knows, 2 * kSecond));

  int unmappings = 0;
  PageBudget budget([&] { ++unmappings; });
  budget.set_limit(2 * PageBudget::kWindowBytes);  // Room for one at a time.
  view.budget = &budget;
  unmappings = 0;
  EXPECT_TRUE(knows());
  EXPECT_EQ(unmappings, 2) << "from the entry to the block, and from that to its highs";
}

}  // namespace
}  // namespace hearsay::sim::frugal_test
