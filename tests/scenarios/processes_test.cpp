// Processes that are killed, restarted, forked and stopped.
#include <algorithm>

#include "scenario.hpp"

namespace hearsay::chaos {
namespace {

class Processes : public Scenario {
 protected:
  // Kills the worker, starts it again at once, and waits until `observer` has heard of that.
  void restart(WorkerId id, Observer& observer) {
    const Incarnation before = observer.presence(id).incarnation;
    service_of(id).end(SIGKILL);
    ASSERT_TRUE(until([&] { return observer.presence(id).incarnation > before; }));
  }

  std::size_t starts_of(WorkerId id) {
    return std::ranges::count_if(lives(), [&](const Life& life) {
      return life.summary.opening_at != 0 && life.summary.worker == id;
    });
  }

  void kill_at_random_instants(bool rejects);
};

void Processes::kill_at_random_instants(bool rejects) {
  constexpr WorkerId kVictim = 7;
  LocalFleetOptions options{
      .plan = {.machines = 1, .workers = 8},
      .load = {.rate = sized(5000.0, 1000), .large_one_in = 50, .quiet_share = 0}};
  if (!rejects) options.load.reject_one_in = 0;
  start(options, 8);
  expect_calm({kVictim});
  const auto observer = observe(0);
  Host& host = fleet().host(0);
  const auto state_bytes = [&] { return std::filesystem::file_size(host.run_folder() / "state"); };
  const auto other_bytes = [&] { return allocated_bytes(host.run_folder()) - state_bytes(); };
  // A mailbox takes a page while word of a rejection is under way.
  const std::uint64_t space_before = other_bytes() + (rejects ? 8 * 4096 : 0);
  // It grows to hold seven workers' versions, four of the victim's, and one being written.
  const std::uint64_t most_state_bytes = state_bytes() + std::uint64_t{12} * 17 * 4096;
  const std::uint64_t descriptors_before = host.agent().usage().descriptors;

  std::mt19937 random(1);
  for (int kills = sized(1000, 50); kills > 0; --kills) {
    std::this_thread::sleep_for(random() % 30'000 * 1us);
    ASSERT_NO_FATAL_FAILURE(restart(kVictim, *observer));
  }
  EXPECT_TRUE(until(
      [&] {
        return other_bytes() <= space_before && state_bytes() <= most_state_bytes &&
               allocated_bytes(host.state_folder()) <= kMiB &&
               host.agent().usage().descriptors <= descriptors_before;
      },
      20s))
      << other_bytes() << " bytes, from " << space_before << ", and " << state_bytes()
      << " of state";
}

// iceoryx 2193
TEST_F(Processes, KillsAtRandomInstantsHurtNobodyElseAndLeakNothing) {
  kill_at_random_instants(false);
}

TEST_F(Processes, KillsAmidRejectionsLeakNothing) { kill_at_random_instants(true); }

// iceoryx 653
TEST_F(Processes, RestartsWithNoGapNeedNoCleanUpAndSpareTheSuccessor) {
  start({.plan = {.machines = 2, .workers = 4}, .load = {.rate = 500}}, 4);
  const auto observer = observe(0);
  const std::size_t rounds = sized(100U, 10);
  for (std::size_t round = 0; round < rounds; ++round) {
    ASSERT_NO_FATAL_FAILURE(restart(0, *observer));
  }
  // From here on, neither worker of the machine may lose a message.
  wait(1s);
  expect_calm();
  for (std::size_t round = 0; round < rounds; ++round) {
    const std::int32_t before = observer->status().pid;
    fleet().host(0).agent().end(SIGKILL);
    ASSERT_TRUE(until([&] {
      const Status status = observer->status();
      return status.pid != before && status.state == AgentState::running;
    }));
    wait(200ms);
  }
  EXPECT_EQ(starts_of(0), rounds + 1);
  EXPECT_EQ(starts_of(2), 1U);
}

// pyzmq 222
TEST_F(Processes, AForkedChildCannotSendOrHarmItsParent) {
  start({.plan = {.machines = 2, .workers = 2}});
  RecordedWorker& parent = open(0);
  RecordedWorker& peer = open(1);
  const std::array<std::function<bool()>, 3> children{
      [&] {
        drop(0);
        return true;
      },
      [&] {
        const auto sent = parent.worker().try_send(1, {});
        const auto received = parent.worker().try_receive();
        const auto closed = parent.worker().close(Clock::now());
        return !sent && !received && !closed && sent.error().code == Errc::forked &&
               received.error().code == Errc::forked && closed.error().code == Errc::forked;
      },
      [] { return execl("/bin/true", "true", nullptr) == 0; },
  };
  for (std::size_t round = 0; round < sized(300U, 30); ++round) {
    for (int i = 0; i < 50; ++i) {
      must(parent.send(1, 100));
      must(peer.send(0, 100));
    }
    const pid_t child = fork();
    if (child == 0) _exit(children.at(round % children.size())() ? 0 : 1);
    exchange(parent, peer, 100);
    exchange(peer, parent, 100);
    int status = -1;
    waitpid(child, &status, 0);
    ASSERT_EQ(status, 0) << round;
  }
}

// pyzmq 222
TEST_F(Processes, AChildThatOutlivesItsParentDoesNotBlockTheRestart) {
  start({.plan = {.machines = 2, .workers = 2}});
  enum Stage { kStarting, kOrphanRuns, kReleased, kOrphanDone };
  const auto stage = share<std::atomic<Stage>>();
  Process parent([&] {
    const auto worker = must(RecordedWorker::open(options_of(0), 0, fleet().record()));
    if (fork() != 0) return pause();
    *stage = kOrphanRuns;
    std::ignore = test::eventually([&] { return *stage == kReleased; }, 90s);
    *stage = kOrphanDone;
    return 0;
  });
  ASSERT_TRUE(until([&] { return *stage == kOrphanRuns; }));
  parent.signal(SIGKILL);
  parent.wait();

  RecordedWorker& peer = open(1);
  EXPECT_TRUE(until([&] { return peer.worker().presence(0).cause == Cause::crashed; }));
  RecordedWorker& successor = open(0);
  exchange(successor, peer, 100);
  ASSERT_EQ(stage->exchange(kReleased), kOrphanRuns);
  ASSERT_TRUE(until([&] { return *stage == kOrphanDone; }));
  exchange(peer, successor, 100);
}

enum class Stopped : std::uint8_t { worker, observer, machine };
constexpr std::array kStoppedNames{"AWorker", "AnObserver", "AMachine"};

class Pauses : public Scenario, public testing::WithParamInterface<Stopped> {
 protected:
  static constexpr WorkerId kBusy = 5;
  static constexpr WorkerId kSleeper = 5;  // It and its neighbour live on machine 2.
  static constexpr WorkerId kNeighbour = 2;

  struct Sleeper {
    std::atomic<std::uint64_t> answers;
    std::atomic<std::uint64_t> accusations;
  };

  // Asks who is silent for ever, as a worker or an observer.
  [[noreturn]] void keep_asking(Sleeper& sleeper) {
    std::unique_ptr<Queries> asker;
    if (GetParam() == Stopped::observer) asker = observe(2);
    const auto worker =
        asker ? nullptr
              : must(RecordedWorker::open(options_of(kSleeper), kSleeper, fleet().record()));
    for (;; std::this_thread::sleep_for(1ms)) {
      for (const Presence& listed : (asker ? *asker : worker->worker()).silent(1s).workers) {
        if (!really_silent().contains(listed.worker)) ++sleeper.accusations;
      }
      ++sleeper.answers;
    }
  }

  static std::set<WorkerId> really_silent() {
    if (GetParam() == Stopped::machine) return {kNeighbour, kSleeper};
    return {kSleeper};
  }

  static std::set<WorkerId> listed_by(Queries& asker) {
    std::set<WorkerId> listed;
    for (const Presence& presence : asker.silent(1s).workers) listed.insert(presence.worker);
    EXPECT_TRUE(std::ranges::includes(really_silent(), listed)) << testing::PrintToString(listed);
    return listed;
  }
};

// Akka 31095
TEST_P(Pauses, OnlyTheStoppedIsFlaggedAndOnWakingItAccusesNobody) {
  start({.plan = {.machines = 3, .workers = kBusy + 1}, .load = {.rate = 100}}, kBusy);
  const auto others = observe(0);
  const auto sleeper = share<Sleeper>();
  Process process([&]() -> int { keep_asking(*sleeper); });
  // A stopped observer is no member, and the worker that is then never started stays listed.
  const std::size_t listed_when_awake = GetParam() == Stopped::observer ? 1 : 0;
  ASSERT_TRUE(until([&] { return sleeper->answers > 200; }));

  process.signal(SIGSTOP);
  if (GetParam() == Stopped::machine) fleet().host(2).pause(kForever);
  ASSERT_TRUE(until([&] { return listed_by(*others) == really_silent(); }));
  EXPECT_FALSE(
      until([&] { return listed_by(*others) != really_silent(); }, sized<Duration>(60s, 2s)));
  EXPECT_EQ(name(others->presence(kSleeper).cause),
            name(std::array{Cause::stalled, Cause::never_started, Cause::machine_unheard}.at(
                static_cast<std::size_t>(GetParam()))));

  // The asker wakes first, while its agent still sleeps.
  const std::uint64_t answers = sleeper->answers;
  process.signal(SIGCONT);
  ASSERT_TRUE(until([&] { return sleeper->answers > answers + 20; }));
  fleet().heal();
  EXPECT_TRUE(until([&] { return listed_by(*others).size() == listed_when_awake; }));
  wait(1500ms);
  EXPECT_EQ(sleeper->accusations, 0U);
}

INSTANTIATE_TEST_SUITE_P(Of, Pauses,
                         testing::Values(Stopped::worker, Stopped::observer, Stopped::machine),
                         [](const auto& info) { return kStoppedNames.at(info.index); });

}  // namespace
}  // namespace hearsay::chaos
