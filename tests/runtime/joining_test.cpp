// Workers that join, move and retire by themselves.
#include <thread>

#include "running_fleet.hpp"

namespace hearsay::test {
namespace {

Result<std::unique_ptr<Worker>> try_join(const RunningFleet& fleet, MachineId machine,
                                         const std::string& name, Duration timeout = 30s,
                                         bool takes_over = false) {
  return Worker::open({.fleet = fleet.run_folder(machine),
                       .name = name,
                       .timeout = timeout,
                       .take_over = takes_over,
                       .join = true});
}

bool lists(Queries& asker, std::string_view name) { return asker.find(name).has_value(); }

TEST(Joining, AddsANameThatEveryMachineComesToKnow) {
  const RunningFleet fleet({.machines = 3, .workers = 1, .settings = kPatient});
  const auto old = fleet.open(0);
  EXPECT_EQ(code_of(Worker::open({fleet.file(), "fresh"})), Errc::unknown_worker);
  const auto fresh = must(try_join(fleet, 2, "fresh"));
  EXPECT_EQ(fresh->id(), 1U);
  ASSERT_TRUE(eventually([&] { return lists(*old, "fresh"); }));
  pass(*fresh, *old);
  pass(*old, *fresh);
  EXPECT_EQ(old->members().back().machine_name, "m2");
  EXPECT_EQ(code_of(try_join(fleet, 0, "no spaces")), Errc::invalid_argument);
}

TEST(Joining, ManyAtOnceGetDifferentIds) {
  const RunningFleet fleet(
      {.machines = 2, .settings = {.max_message_bytes = 4096, .max_state_bytes = 4096}});
  std::vector<std::unique_ptr<Worker>> workers(80);
  {
    std::vector<std::jthread> threads;
    for (std::size_t index = 0; index < workers.size(); ++index) {
      threads.emplace_back([&, index] {
        workers[index] = must(try_join(fleet, index % 2, "j" + std::to_string(index)));
      });
    }
  }
  std::set<WorkerId> ids;
  for (const auto& worker : workers) ids.insert(worker->id());
  EXPECT_EQ(ids.size(), workers.size());
  EXPECT_EQ(*ids.rbegin(), workers.size() - 1);
}

TEST(Joining, MovesAClosedWorkerWithItsStateButEvictsNoneThatRuns) {
  const RunningFleet fleet({.machines = 3});
  const auto first = must(try_join(fleet, 0, "mover"));
  must(first->wait_for_copies(must(first->publish(as_bytes("kept"))), patiently()));
  ASSERT_TRUE(
      eventually([&] { return code_of(try_join(fleet, 1, "mover", 0s)) == Errc::name_in_use; }));
  must(first->close(patiently()));
  const auto observer = fleet.observe(1);
  ASSERT_TRUE(eventually([&] { return observer->presence(first->id()).cause == Cause::closed; }));
  const auto second = must(try_join(fleet, 1, "mover"));
  EXPECT_EQ(second->id(), first->id());
  EXPECT_GT(second->incarnation(), first->incarnation());
  EXPECT_EQ(as_text(must(second->fetch(second->id(), patiently())).bytes), "kept");
}

TEST(Joining, TakesAWorkerFromAnUnheardMachineOnlyWhenTold) {
  RunningFleet fleet({.machines = 3});
  const auto first = must(try_join(fleet, 2, "mover"));
  const auto observer = fleet.observe(0);
  ASSERT_TRUE(eventually([&] { return lists(*observer, "mover"); }));
  fleet.stop(2);
  ASSERT_TRUE(eventually([&] {
    return message_of(try_join(fleet, 0, "mover", 0s)).find("take_over") != std::string::npos;
  }));
  EXPECT_EQ(observer->members().back().machine_name, "m2");
  EXPECT_GT(must(try_join(fleet, 0, "mover", 30s, true))->incarnation(), first->incarnation());
}

TEST(Joining, NeedsNoWitnessForARestartInPlace) {
  RunningFleet fleet({.machines = 3});
  must(must(try_join(fleet, 0, "steady"))->close(patiently()));
  fleet.stop(1);
  fleet.stop(2);
  must(try_join(fleet, 0, "steady"));
  EXPECT_TRUE(eventually([&] {
    return message_of(try_join(fleet, 0, "fresh", 0s)).find("witnesses") != std::string::npos;
  }));
}

TEST(Joining, IsRefusedPastTheMemoryBound) {
  const RunningFleet fleet({.settings = {.agent_memory = 64 << 20}});
  std::vector<std::unique_ptr<Worker>> workers;
  for (;;) {
    auto next = try_join(fleet, 0, "j" + std::to_string(workers.size()));
    if (!next) {
      EXPECT_THAT(message_of(next), HasSubstr("agent_memory"));
      break;
    }
    workers.push_back(std::move(*next));
  }
  EXPECT_EQ(workers.at(0)->members().size(), workers.size());
}

TEST(Retiring, AtCloseFreesTheNameAndDropsTheState) {
  const RunningFleet fleet({.machines = 3, .workers = 1});
  const auto first = must(try_join(fleet, 0, "brief"));
  must(first->wait_for_copies(must(first->publish(as_bytes("old"))), patiently()));
  first->retire_at_close();
  must(first->close(patiently()));
  const auto other = fleet.open(0);
  EXPECT_FALSE(lists(*other, "brief"));
  const auto second = must(try_join(fleet, 0, "brief"));
  EXPECT_NE(second->id(), first->id());
  EXPECT_EQ(code_of(second->fetch(second->id(), patiently())), Errc::empty);
  EXPECT_EQ(code_of(other->try_send(first->id(), {})), Errc::unknown_worker);

  other->retire_at_close();
  must(other->close(patiently()));
  EXPECT_EQ(code_of(try_join(fleet, 0, "w0")), Errc::unknown_worker);
}

}  // namespace
}  // namespace hearsay::test
