// The queries, through workers, observers and watches.
#include <sys/stat.h>

#include <future>

#include "ipc/reserves.hpp"
#include "os/mapping.hpp"
#include "running_fleet.hpp"

namespace hearsay::test {
namespace {

// Keeps a worker alive by waiting in the library.
class Waiting {
 public:
  explicit Waiting(Worker& worker)
      : worker_(worker), thread_([&worker] { std::ignore = worker.receive(kNever); }) {}
  ~Waiting() { std::ignore = worker_.close(Clock::now()); }

 private:
  Worker& worker_;
  std::jthread thread_;
};

Change next_about(Watch& watch, WorkerId worker, Change::Kind kind) {
  for (;;) {
    const Change change = must(watch.next(patiently()));
    if (change.worker == worker && change.kind == kind) return change;
  }
}

class Asking : public testing::Test {
 protected:
  RunningFleet fleet{{.machines = 3, .workers = 4, .settings = kPatient}};
  std::unique_ptr<Worker> a = fleet.open(0);
  std::unique_ptr<Worker> b = fleet.open(1);
  std::unique_ptr<Worker> c = fleet.open(2);
  std::unique_ptr<Observer> observer = fleet.observe(0);
};

TEST_F(Asking, KnowledgeTravelsWithMessages) {
  const Stamp event = must(a->tick());
  pass(*a, *b);
  EXPECT_FALSE(c->knows(0).known());
  send(*b, 2, "");
  const Message message = consume(*c, patiently());
  EXPECT_GT(c->knows(0), event);
  EXPECT_LE(c->knows(0), a->knows(0));
  EXPECT_EQ(message.news.verdict, News::Verdict::newer);
  EXPECT_EQ(message.news.count, 1U);
  EXPECT_TRUE(eventually([&] { return observer->knows(2, 0).stamp > event; }));
  EXPECT_EQ(observer->knows(2, 0).incarnation, c->incarnation());

  const std::array<WorkerId, 3> group{1, 2, 3};
  EXPECT_TRUE(eventually([&] { return observer->known_by(group, 0).lagging.size() == 1; }));
  EXPECT_FALSE(observer->known_by(group, 0).least.known());
  EXPECT_FALSE(observer->knows(999).known());
}

TEST_F(Asking, FreshestNamesTheLastReaderOfADeadWorker) {
  pass(*a, *b);
  pass(*a, *c);
  a.reset();
  const Waiting keep_b(*b);
  const Waiting keep_c(*c);
  const auto best = [](const Ranking& ranking) { return ranking.empty() ? -1 : ranking[0].worker; };
  EXPECT_TRUE(eventually([&] { return best(observer->freshest(0).readers) == 2; }));
  EXPECT_TRUE(eventually([&] { return best(observer->freshest_all().at(0).holders) == 2; }));
  const std::array<WorkerId, 1> not_c{2};
  EXPECT_TRUE(eventually([&] { return best(observer->freshest(0, {not_c}).holders) == 1; }));
}

TEST_F(Asking, AnExactAnswerHasEachReaderAtOnce) {
  for (Worker* reader : {b.get(), c.get(), b.get(), c.get()}) {
    pass(*a, *reader);
    const ExactFreshest exact = must(observer->freshest_exact(0, patiently()));
    EXPECT_EQ(exact.answer.readers[0].worker, reader->id());
    EXPECT_TRUE(exact.unanswered.empty());
  }
  EXPECT_EQ(must(c->freshest_exact(0, patiently())).answer.readers[0].worker, b->id());
}

TEST_F(Asking, AnExactQuestionSaysWhoDidNotAnswerOrWhyItFailed) {
  pass(*a, *b);
  fleet.stop(2);
  EXPECT_EQ(must(observer->freshest_exact(0, patiently())).unanswered, std::vector<MachineId>{2});
  EXPECT_EQ(observer->freshest_exact(999, patiently()).error().code, Errc::unknown_worker);
  EXPECT_EQ(observer->freshest_exact(0, Clock::now()).error().code, Errc::timed_out);
  EXPECT_EQ(c->freshest_exact(0, patiently()).error().code, Errc::no_agent);
}

TEST_F(Asking, SilenceHasItsCause) {
  const auto causes = [&] {
    std::map<WorkerId, Cause> found;
    for (const Presence& entry : observer->silent(1s).workers) found[entry.worker] = entry.cause;
    return found;
  };
  const Waiting keep_a(*a);
  must(b->close(patiently()));
  std::map<WorkerId, Cause> expected{
      {1, Cause::closed}, {2, Cause::stalled}, {3, Cause::never_started}};
  EXPECT_TRUE(eventually([&] { return causes() == expected; }));
  c.reset();
  expected[2] = Cause::crashed;
  EXPECT_TRUE(eventually([&] { return causes() == expected; }));
}

TEST_F(Asking, AWatchTellsOfChangesAndOutlivesItsMaker) {
  EXPECT_TRUE(eventually([&] { return a->presence(1).incarnation == b->incarnation(); }));
  const auto watch = must(a->watch());
  a.reset();
  EXPECT_NE(next_about(*watch, 0, Change::Kind::went_silent).incarnation, 0U);
  b.reset();
  b = fleet.open(1);
  EXPECT_EQ(next_about(*watch, 1, Change::Kind::restarted).incarnation, b->incarnation());
  EXPECT_TRUE(eventually([&] { return !watch->try_next() && !readable(watch->fd()); }));
  EXPECT_TRUE(readable(watch->fd(), 30s));
  EXPECT_TRUE(eventually([&] { return code_of(watch->next(Clock::now())) == Errc::timed_out; }));
}

TEST_F(Asking, WaitingInAWatchShowsLife) {
  const auto watch = must(a->watch());
  EXPECT_TRUE(eventually([&] { return observer->presence(0).cause == Cause::stalled; }));
  const std::jthread waiter([&](const std::stop_token& stop) {
    while (!stop.stop_requested()) std::ignore = watch->next(Clock::now() + 200ms);
  });
  EXPECT_TRUE(eventually([&] { return observer->presence(0).cause == Cause::none; }));
}

TEST_F(Asking, AChannelThatRefusesSendsIsStuckUntilItsOutcomesAreRead) {
  const auto refused = [&] {
    return observer->status().stuck_totals.at(static_cast<int>(Obstacle::outcomes_unread)).channels;
  };
  // Each round leaves one more failure unread, between deliveries.
  while (a->try_send(1, as_bytes("delivered"))) {
    must(b->confirm(must(b->receive(patiently())).id));
    must(a->flush(patiently()));
    send(*a, 1, "rejected");
    must(b->reject(must(b->receive(patiently())).id));
    EXPECT_EQ(code_of(a->flush(patiently())), Errc::undelivered);
  }
  EXPECT_EQ(code_of(a->try_send(1, {})), Errc::outcomes_unread);
  // The status is empty until the agent first writes it.
  ASSERT_TRUE(eventually([&] { return !observer->status().stuck_totals.empty(); }));
  ASSERT_TRUE(eventually([&] { return refused() == 1; }));
  const Status status = observer->status();
  EXPECT_EQ(status.stuck.at(0).receiver, 1);
  EXPECT_EQ(status.stuck.at(0).obstacle, Obstacle::outcomes_unread);
  EXPECT_EQ(status.queues.at(0).stuck_channels, 1U);

  EXPECT_FALSE(a->outcomes().empty());
  EXPECT_TRUE(eventually([&] { return refused() == 0; }));
}

TEST_F(Asking, MembersHaveNames) {
  const std::vector<Member> members = a->members();
  ASSERT_EQ(members.size(), 4U);
  EXPECT_EQ(members[2].name, "w2");
  EXPECT_EQ(members[2].machine_name, "m2");
  EXPECT_EQ(must(observer->find("w3")), 3);
  EXPECT_EQ(code_of(a->find("w")), Errc::unknown_worker);
}

TEST_F(Asking, AnObserverOutlivesTheAgentAndItsSharedMemory) {
  const auto watch = must(observer->watch());
  EXPECT_TRUE(eventually([&] { return observer->coverage().machines_heard == 3; }));
  EXPECT_EQ(observer->status().pid, getpid());
  EXPECT_TRUE(fleet.counts(0, "resident_bytes", 1) && fleet.counts(0, "syncs", 1));
  fleet.stop(0);
  EXPECT_EQ(observer->status().state, AgentState::stopped);
  EXPECT_FALSE(observer->coverage().reliable);

  std::filesystem::remove_all(fleet.run_folder(0));
  fleet.start(0);
  EXPECT_TRUE(eventually([&] { return observer->coverage().reliable; }));
  next_about(*watch, 0, Change::Kind::missed);
  const auto d = fleet.open(3);
  EXPECT_EQ(next_about(*watch, 3, Change::Kind::started).incarnation, d->incarnation());
}

// An observer of another user cannot open the board either.
// With the agents gone, the row grows older by just the time that passes.
TEST(Ages, AreNotShortWhenThreadsWakeAnIdleWorkerTogether) {
  constexpr int kThreads = 3;
  constexpr auto kIdle = 200ms;
  RunningFleet fleet({.machines = 2, .workers = 40});
  const auto subject = fleet.open(1);
  std::vector<std::unique_ptr<Worker>> askers;
  for (WorkerId id = 0; id < 40; id += 2) askers.push_back(fleet.open(id));
  ASSERT_TRUE(eventually([&] { return askers[0]->knows(1, 1).age != kUnknownAge; }));
  fleet.stop(0);
  const Duration first_age = askers[0]->knows(1, 1).age;
  ASSERT_NE(first_age, kUnknownAge);
  const Deadline start = Clock::now();
  for (int round = 0; round < 15 && !HasFailure(); ++round) {
    std::this_thread::sleep_for(kIdle);
    for (const auto& asker : askers) {
      const Duration least = first_age + (Clock::now() - start) - kIdle / 2;
      std::atomic<int> ready = 0;
      std::array<std::jthread, kThreads> threads;
      for (std::jthread& thread : threads) {
        thread = std::jthread([&] {
          for (++ready; ready < kThreads;) std::this_thread::yield();
          EXPECT_GE(asker->knows(1, 1).age / 1ms, least / 1ms);
        });
      }
    }
  }
}

TEST(Doors, AnObserverThatCannotWriteStillTellsTheAgentWhatItAsksAbout) {
  RunningFleet fleet({.machines = 8,
                      .workers = 264,
                      .settings = {.max_message_bytes = 1024, .max_state_bytes = 1024},
                      .access = {.agent_user = std::to_string(geteuid()),
                                 .observer_group = std::to_string(getegid())}});
  std::ignore = fleet.open(0);
  std::filesystem::remove(fleet.run_folder(0) / "asked");
  const auto observer = fleet.observe(0);
  EXPECT_TRUE(eventually([&] { return observer->freshest(1).coverage.reliable; }));
  EXPECT_TRUE(must(observer->freshest_exact(1, patiently())).answer.coverage.reliable);
}

TEST(FirstAnswer, IsAwaitedInALargeFleetUnlessAnObserverHasOpened) {
  RunningFleet fleet({.machines = 8,
                      .workers = 264,
                      .settings = {.max_message_bytes = 1024, .max_state_bytes = 1024}});
  const auto worker = fleet.open(0);
  Doubt first = Doubt::own_agent;
  WorkerId subject = 0;
  ASSERT_TRUE(eventually([&] {
    if (worker->coverage().machines_heard == 8) first = worker->freshest(++subject).coverage.doubt;
    return first != Doubt::own_agent && first != Doubt::minority;
  }));
  EXPECT_EQ(first, Doubt::awaited);
  EXPECT_NE(fleet.observe(0)->freshest(263).coverage.doubt, Doubt::awaited);
}

// Reading a hole would raise SIGBUS in a full tmpfs. To the agent, a handle that makes no call is
// just like one that was stopped in the middle of a question.
TEST(Arena, IsReleasedOnlyOnceNoQuestionCanBeReadingIt) {
  RunningFleet fleet({.machines = 1, .workers = 2});
  const auto observer = fleet.observe(0);
  const auto worker = fleet.open(0);
  const auto file = fleet.run_folder(0) / "view";
  const auto mapping = must(os::Mapping::open(file, os::Mapping::Access::read, kViewReserve));
  const View view(mapping.data());
  const auto allocated = [&] {
    struct stat status {};
    EXPECT_EQ(stat(file.c_str(), &status), 0);
    return status.st_blocks * 512;
  };
  EXPECT_FALSE(observer->knows(1, 0).stamp.known());
  EXPECT_FALSE(worker->knows(1, 0).stamp.known());
  const std::uint32_t limit = view.header->matrix_limit.load();

  fleet.edit([](Fleet& changed) { changed.settings.worker_memory = 14 << 20; });
  ASSERT_TRUE(fleet.logs("took up the changed fleet file"));
  ASSERT_LT(view.header->matrix_limit.load(), limit);
  // Unused columns may have gone already. All of the spare arena's whole pages must be yet to go.
  const auto held = allocated();
  const auto spare = limit - view.header->matrix_limit.load() - 2 * sysconf(_SC_PAGESIZE);
  ASSERT_GT(spare, 0);
  EXPECT_FALSE(observer->knows(1, 0).stamp.known());
  EXPECT_FALSE(worker->try_receive());
  EXPECT_TRUE(eventually([&] { return allocated() <= held - spare; }));
}

}  // namespace
}  // namespace hearsay::test
