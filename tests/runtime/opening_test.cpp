// Starting agents, opening handles, and losing them to a fork or to missing files.
#include <fcntl.h>
#include <sys/syscall.h>

#include <fstream>
#include <future>

#include "fleet/save.hpp"
#include "running_fleet.hpp"

namespace hearsay::test {
namespace {

namespace fs = std::filesystem;
using Start = RunningFleet::Start;

TEST(Opening, SaysWhatIsWrong) {
  RunningFleet fleet({.machines = 1, .workers = 1}, Start::none);
  EXPECT_EQ(code_of(Worker::open({fleet.folder() / "missing.toml", "w0"})), Errc::bad_config);
  EXPECT_EQ(code_of(fleet.try_open(7, 0s)), Errc::no_agent);
  EXPECT_EQ(code_of(fleet.try_open(0, 0s)), Errc::no_agent);
  EXPECT_THAT(message_of(fleet.try_open(0, 0s)), HasSubstr("hearsay agent --machine m0"));
  EXPECT_EQ(code_of(Observer::open({fleet.file(), "", 0s})), Errc::no_agent);
  EXPECT_EQ(code_of(Observer::open({fleet.file(), "m7"})), Errc::invalid_argument);
  EXPECT_EQ(code_of(fleet.try_start(7)), Errc::invalid_argument);

  fleet.start(0);
  const auto worker = fleet.open(0);
  EXPECT_EQ(code_of(fleet.try_open(7)), Errc::unknown_worker);
  EXPECT_EQ(code_of(fleet.try_open(0, 0s)), Errc::name_in_use);
  EXPECT_EQ(code_of(fleet.try_start(0)), Errc::name_in_use);
  pass(*worker, *worker);
}

TEST(Opening, WaitsForTheAgentAndSaysWhomThatWaitsFor) {
  RunningFleet fleet({.machines = 3, .workers = 3}, Start::none);
  auto early = std::async([&] { return fleet.try_open(1); });
  fleet.start(1);
  const Status status = must(Observer::open({fleet.file()}))->status();
  EXPECT_EQ(status.machine, 1);
  EXPECT_EQ(status.state, AgentState::waiting);
  EXPECT_TRUE(eventually([&] {
    return message_of(fleet.try_open(1, 0s)).ends_with("is waiting for witnesses: m0, m2");
  }));
  fleet.start(0);
  fleet.start(2);
  EXPECT_TRUE(early.get());
}

TEST(Opening, CountsOnlyTheMovesThatItsAgentHas) {
  RunningFleet fleet({.machines = 1, .workers = 1});
  const Incarnation unmoved = fleet.open(0)->incarnation();
  Fleet newer = must(load_fleet(fleet.file()));
  newer.workers[0].moves = 2;
  const fs::path newer_file = fleet.file().parent_path() / "newer.toml";
  must(save_fleet(newer, newer_file));
  EXPECT_EQ(must(Worker::open({newer_file, "w0"}))->incarnation(), unmoved + 1);

  fs::rename(newer_file, fleet.file());
  EXPECT_GT(fleet.open(0)->incarnation(), 2 * unmoved);
}

TEST(Opening, RefusesAViewOfAnotherVersion) {
  const RunningFleet fleet({.machines = 1, .workers = 1});
  const auto view = fleet.run_folder(0) / "view";
  fs::remove(view);
  std::ofstream(view) << "HRSY";
  EXPECT_EQ(code_of(fleet.try_open(0, 0s)), Errc::no_agent);
  std::ofstream(view) << "HRSYVEW9";
  EXPECT_EQ(code_of(fleet.try_open(0)), Errc::incompatible);
  EXPECT_EQ(code_of(Observer::open({fleet.file()})), Errc::incompatible);
}

TEST(Opening, RefusesAStateFolderThatAnotherAgentHas) {
  RunningFleet fleet({.machines = 1});
  fleet.edit([&](Fleet& next) {
    next.run_dir = fleet.folder() / "other-run";
    next.machines[0].address = next.machines[0].listen = fleet.reserve_address();
  });
  EXPECT_THAT(message_of(fleet.try_start(0)), HasSubstr("state.lock"));
}

TEST(Opening, LeavesEveryFilePrivate) {
  const RunningFleet fleet({.machines = 1, .workers = 1});
  const auto worker = fleet.open(0);
  std::size_t seen = 0;
  for (const fs::path& root : {fleet.fleet().run_dir, fleet.fleet().state_dir}) {
    for (const auto& entry : fs::recursive_directory_iterator(root)) {
      std::error_code vanished;
      const auto others = entry.status(vanished).permissions() & fs::perms{077};
      EXPECT_TRUE(vanished || others == fs::perms::none) << entry;
      ++seen;
    }
  }
  EXPECT_GE(seen, 9U);
}

TEST(Stopping, FreesTheMachineForAnotherAgent) {
  RunningFleet fleet({.machines = 1, .workers = 1});
  EXPECT_EQ(code_of(fleet.agent(0).wait(Clock::now() + 10ms)), Errc::timed_out);
  fleet.agent(0).stop();
  must(fleet.agent(0).wait());
  must(fleet.agent(0).wait());
  EXPECT_TRUE(fleet.try_start(0));
}

TEST(Stopping, IsLoggedByTheOtherMachinesAndSoIsTheReturn) {
  RunningFleet fleet({.machines = 3, .workers = 3});
  pass(*fleet.open(0), *fleet.open(2));
  fleet.stop(2);
  EXPECT_TRUE(fleet.logs("m0: does not hear m2\n"));
  fleet.start(2);
  EXPECT_TRUE(fleet.logs("m0: now hears m2\n"));
}

TEST(Stopping, FollowsTheRemovalOfTheRunFolderAndEvictsTheWorkers) {
  RunningFleet fleet({.machines = 1, .workers = 1});
  const auto worker = fleet.open(0);
  const int fd = worker->fd();
  fs::remove_all(fleet.run_folder(0));
  EXPECT_THAT(message_of(fleet.agent(0).wait(patiently())), HasSubstr("was removed"));
  EXPECT_EQ(code_of(worker->receive(patiently())), Errc::evicted);
  EXPECT_EQ(code_of(worker->try_send(0, {})), Errc::evicted);
  EXPECT_TRUE(readable(fd, 30s));

  fleet.start(0);
  const auto successor = fleet.open(0);
  EXPECT_GT(successor->incarnation(), worker->incarnation());
  EXPECT_TRUE(successor->earlier_outcomes_lost());
  EXPECT_EQ(code_of(worker->close(patiently())), Errc::evicted);
}

TEST(Opening, RefusesARecordThatCannotBeRead) {
  RunningFleet fleet({.machines = 1}, Start::none);
  fs::create_directories(fleet.fleet().state_dir / "m0" / "incarnations");
  EXPECT_EQ(code_of(fleet.try_start(0)), Errc::io);
}

TEST(Forking, GivesTheChildErrorsAndLeavesTheParentUnharmed) {
  RunningFleet fleet({.machines = 1, .workers = 2});
  auto a = fleet.open(0);
  const auto b = fleet.open(1);
  const auto observer = fleet.observe(0);
  const auto watch = must(a->watch());
  EXPECT_TRUE(succeeds(forked([&] {
    const bool refused = code_of(a->try_send(1, {})) == Errc::forked &&
                         code_of(a->receive(kNever)) == Errc::forked &&
                         code_of(a->close(kNever)) == Errc::forked && !a->knows(0).known() &&
                         a->outcomes().empty() && a->stats().sent == 0 && a->members().empty() &&
                         observer->status().pid == 0 &&
                         code_of(watch->next(kNever)) == Errc::forked &&
                         code_of(fleet.agent(0).wait()) == Errc::forked;
    a.reset();
    fleet.stop(0);
    return refused;
  })));
  pass(*a, *b);
}

TEST(Forking, LeavesAPayloadToTheParentAndItsCopyToTheChild) {
  RunningFleet fleet({.machines = 1, .workers = 2});
  const auto a = fleet.open(0);
  const auto b = fleet.open(1);
  send(*a, 1, "in hand");
  const Message message = must(b->receive(patiently()));
  const std::string copy(as_text(message.payload));
  EXPECT_TRUE(succeeds(forked([&] {
    const auto* payload = reinterpret_cast<const char*>(message.payload.data());
    return syscall(SYS_faccessat, AT_FDCWD, payload, F_OK) != 0 && errno == EFAULT &&
           copy == "in hand";
  })));
  EXPECT_EQ(as_text(message.payload), "in hand");
  EXPECT_TRUE(b->confirm(message.id) && a->flush(patiently()));
}

TEST(Forking, KeepsNeitherTheParentsNameNorItsPorts) {
  RunningFleet fleet({.machines = 1, .local_metrics = true, .workers = 1});
  auto worker = fleet.open(0);
  const Process lingering = forked([] { return pause() != 0; });
  worker.reset();
  fleet.stop(0);
  fleet.start(0);
  EXPECT_TRUE(fleet.try_open(0));
}

TEST(Forking, LeavesTheChildNoDescriptorOfTheLibrary) {
  const auto count_open = [] {
    int count = 0;
    for (int fd = 0; fd < 1024; ++fd) count += fcntl(fd, F_GETFD) >= 0 ? 1 : 0;
    return count;
  };
  RunningFleet fleet({.machines = 2, .local_metrics = true, .workers = 2},
                     RunningFleet::Start::none);
  const int before = count_open();
  fleet.start(0);
  fleet.start(1);
  const auto a = fleet.open(0);
  const auto b = fleet.open(1);
  pass(*a, *b);
  ASSERT_GE(b->fd(), 0);
  ASSERT_GT(count_open(), before);
  EXPECT_TRUE(succeeds(forked([&] { return count_open() <= before; })));
}

// The child's new mappings and descriptors may take the places of the inherited ones.
TEST(Forking, LetsAChildOpenAnotherWorkerAndThenDestroyTheOld) {
  RunningFleet fleet({.machines = 1, .workers = 2, .settings = kPatient}, Start::none);
  const Process agent = forked([&] { return must(fleet.try_start(0))->wait().has_value(); });
  auto a = fleet.open(0);
  Process child = forked([&] {
    const auto b = fleet.open(1);
    a.reset();
    send(*b, 0, receive(*b) + " back");
    return b->close(patiently()).has_value();
  });
  send(*a, 1, "there and");
  EXPECT_EQ(receive(*a), "there and back");
  must(a->close(patiently()));
  EXPECT_EQ(child.wait(), 0);
}

TEST(Forking, LetsAWorkerBeKilledAndRestartedAtOnce) {
  RunningFleet fleet({.machines = 1, .workers = 2, .settings = kPatient}, Start::none);
  // Forked while this process has one thread, so that the child may allocate under any sanitizer.
  Process sender = forked([&] {
    const auto worker = fleet.open(1);
    send(*worker, 0, "from the child");
    return worker->receive(kNever).has_value();
  });
  fleet.start(0);
  const auto a = fleet.open(0);
  const Message message = consume(*a, patiently());
  sender.signal(SIGKILL);
  sender.wait();
  const auto successor = fleet.open(1);
  EXPECT_GT(successor->incarnation(), message.id.incarnation);
  pass(*successor, *a);
}

}  // namespace
}  // namespace hearsay::test
