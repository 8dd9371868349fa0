// Groups of workers, and the owners of keys.
#include <map>

#include "running_fleet.hpp"

namespace hearsay::test {
namespace {

Result<std::unique_ptr<Worker>> try_enter(const RunningFleet& fleet, MachineId machine,
                                          const std::string& name,
                                          const std::string& group = "agg") {
  return Worker::open({.fleet = fleet.run_folder(machine),
                       .name = name,
                       .timeout = 30s,
                       .join = true,
                       .group = group});
}

std::vector<WorkerId> first_owners(Queries& asker) {
  std::vector<WorkerId> owners(4000);
  for (std::size_t key = 0; key < owners.size(); ++key)
    owners[key] = must(asker.owners("agg", as_bytes(std::to_string(key)))).workers.at(0);
  return owners;
}

bool comes_to_rank(Queries& asker, std::size_t members) {
  return eventually(
      [&] { return asker.owners("agg", {}, 99).value_or(Owners()).workers.size() == members; });
}

TEST(Groups, OnlyTheKeysOfAMemberThatLeavesMoveAndARestartBringsThemBack) {
  const RunningFleet fleet({.machines = 3, .workers = 1, .settings = kPatient});
  const auto asker = fleet.open(0);
  EXPECT_EQ(code_of(asker->owners("agg", {})), Errc::empty);
  EXPECT_EQ(code_of(asker->leave_group(patiently())), Errc::invalid_argument);
  std::array<std::unique_ptr<Worker>, 4> members;
  for (std::size_t index = 0; index < members.size(); ++index)
    members[index] = must(try_enter(fleet, index % 3, "agg-" + std::to_string(index)));
  ASSERT_TRUE(comes_to_rank(*asker, 4) && comes_to_rank(*members[2], 4));
  const std::vector<WorkerId> before = first_owners(*asker);
  const std::uint64_t version = must(asker->owners("agg", {})).version;
  EXPECT_EQ(first_owners(*members[2]), before);
  for (const auto& member : members)
    EXPECT_NEAR(static_cast<double>(std::ranges::count(before, member->id())), 1000, 100);

  const WorkerId leaver = members[1]->id();
  must(members[1]->leave_group(patiently()));
  ASSERT_TRUE(comes_to_rank(*asker, 3));
  EXPECT_TRUE(asker->members("agg").at(1).draining);
  EXPECT_NE(must(asker->owners("agg", {})).version, version);
  const std::vector<WorkerId> after = first_owners(*asker);
  for (std::size_t key = 0; key < after.size(); ++key)
    ASSERT_EQ(after[key] != before[key], before[key] == leaver);
  pass(*asker, *members[1]);

  members[1].reset();
  members[1] = must(try_enter(fleet, 1, "agg-1", ""));
  ASSERT_TRUE(comes_to_rank(*asker, 4));
  members[0].reset();
  ASSERT_TRUE(eventually([&] { return !asker->silent(1min).workers.empty(); }));
  EXPECT_EQ(first_owners(*asker), before);
  EXPECT_EQ(must(asker->owners("agg", {})).version, version);
}

TEST(Groups, AnOpenThatFailsChangesNone) {
  const RunningFleet fleet({.machines = 1, .workers = 1, .settings = kPatient});
  auto worker = must(try_enter(fleet, 0, "w0"));
  EXPECT_EQ(code_of(try_enter(fleet, 0, "w0", "other")), Errc::name_in_use);
  EXPECT_EQ(code_of(try_enter(fleet, 0, "new", "no spaces")), Errc::invalid_argument);
  EXPECT_EQ(worker->members().size(), 1);
  EXPECT_EQ(worker->members("agg").size(), 1);
  worker.reset();
  EXPECT_EQ(must(try_enter(fleet, 0, "w0", "other"))->members().at(0).group, "other");
}

TEST(Groups, OutlastTheAgentAndAnOlderFileAndARestartNeedsNoWitnesses) {
  RunningFleet fleet({.machines = 3, .workers = 1, .settings = kPatient});
  auto worker = must(try_enter(fleet, 0, "w0"));
  must(worker->leave_group(patiently()));
  fleet.stop(0);
  fleet.start(0);
  fleet.edit([](Fleet& next) {
    next.workers.push_back({.id = 1, .name = "w1", .group = GroupName("agg")});
  });
  ASSERT_TRUE(eventually([&] { return worker->members("agg").size() == 2; }));
  EXPECT_TRUE(worker->members("agg").at(0).draining);

  fleet.stop(1);
  fleet.stop(2);
  worker.reset();
  worker = must(try_enter(fleet, 0, "w0"));
  fleet.start(1);
  fleet.start(2);
  EXPECT_TRUE(comes_to_rank(*worker, 2));
}

}  // namespace
}  // namespace hearsay::test
