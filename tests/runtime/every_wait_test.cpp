// Every call that waits, in C++ and in C, against each thing that can end or hold up a wait.
#include <hearsay/hearsay.h>

#include <future>

#include "running_fleet.hpp"

namespace hearsay::test::every_wait_test {
namespace {

constexpr MessageId kRequest{2, 0, 1, 1, Track::urgent};

using Wait = std::function<Errc(Duration)>;

// Signals it until it returns. Each handler holds it up.
Errc amid_signals(const std::function<Errc()>& wait) {
  struct sigaction pause {};
  struct sigaction before {};
  pause.sa_handler = [](int) {
    const int saved = errno;
    poll(nullptr, 0, 30);
    errno = saved;
  };
  sigaction(SIGUSR1, &pause, &before);
  std::atomic<bool> is_over = false;
  Errc code{};
  std::thread waiter([&] {
    code = wait();
    is_over = true;
  });
  for (; !is_over; std::this_thread::sleep_for(45ms)) pthread_kill(waiter.native_handle(), SIGUSR1);
  waiter.join();
  sigaction(SIGUSR1, &before, nullptr);
  return code;
}

// With the agents stopped, each wait lasts until its deadline.
class EveryWait : public testing::TestWithParam<bool> {
 protected:
  using Waits = std::map<std::string, Wait>;

  void SetUp() override {
    fleet.stop(0);
    version = must(worker->publish(as_bytes("unsaved")));
    fill_channel(*worker, 1);
    while (worker->try_reply(kRequest, as_bytes(large))) {
    }
    watch = must(worker->watch());
    waits = GetParam() ? waits_in_c() : waits_in_cpp();
  }
  Waits waits_in_cpp() {
    const auto in = [](Duration span) { return Clock::now() + span; };
    Worker* const w = worker.get();
    const Bytes bytes = as_bytes(large);
    return {{"send", [=](Duration span) { return code_of(w->send(1, bytes, in(span))); }},
            {"send_to_all",
             [=](Duration span) {
               return code_of(w->send_to_all(std::array<WorkerId, 1>{1}, bytes, in(span)).at(0));
             }},
            {"request", [=](Duration span) { return code_of(w->request(2, {}, in(span))); }},
            {"reply", [=](Duration span) { return code_of(w->reply(kRequest, bytes, in(span))); }},
            {"receive", [=](Duration span) { return code_of(w->receive(in(span))); }},
            {"watch", [=, this](Duration span) { return code_of(watch->next(in(span))); }},
            {"flush", [=](Duration span) { return code_of(w->flush(in(span))); }},
            {"copies",
             [=, this](Duration span) { return code_of(w->wait_for_copies(version, in(span))); }},
            {"resume", [=](Duration span) { return code_of(w->resume(in(span))); }},
            {"fetch", [=](Duration span) { return code_of(w->fetch(1, in(span))); }},
            {"snapshot",
             [=](Duration span) {
               return code_of(w->snapshot(kNever).and_then(
                   [&](const auto& all) { return all->next(in(span)); }));
             }},
            {"leave_group", [=](Duration span) { return code_of(w->leave_group(in(span))); }}};
  }
  Waits waits_in_c() {
    auto* const w = reinterpret_cast<hearsay_worker*>(worker.get());
    const auto of = [](auto call) {
      return [=](Duration span) { return static_cast<Errc>(call(span.count())); };
    };
    return {
        {"send", of([=, this](std::int64_t ns) {
           hearsay_message_id id;
           return hearsay_worker_send(w, 1, large.data(), large.size(), ns, &id);
         })},
        {"request", of([=](std::int64_t ns) {
           const hearsay_reply* reply = nullptr;
           return hearsay_worker_request(w, 2, "", 0, ns, 0, &reply);
         })},
        {"reply", of([=, this](std::int64_t ns) {
           const hearsay_message_id request{2, 0, 1, 1, HEARSAY_TRACK_URGENT};
           return hearsay_worker_reply(w, request, large.data(), large.size(), ns);
         })},
        {"watch", of([this](std::int64_t ns) {
           hearsay_change change;
           return hearsay_watch_next(reinterpret_cast<hearsay_watch*>(watch.get()), ns, &change);
         })},
        {"receive", of([=](std::int64_t ns) {
           hearsay_message message;
           return hearsay_worker_receive(w, ns, &message);
         })},
        {"flush", of([=](std::int64_t ns) { return hearsay_worker_flush(w, ns); })},
        {"copies", of([=, this](std::int64_t ns) {
           return hearsay_worker_wait_for_copies(w, {version.incarnation, version.event}, ns);
         })},
        {"resume", of([=](std::int64_t ns) {
           const hearsay_state* state = nullptr;
           return hearsay_worker_resume(w, ns, &state);
         })},
        {"fetch", of([=](std::int64_t ns) {
           const hearsay_state* state = nullptr;
           return hearsay_query_fetch(hearsay_worker_queries(w), 1, 0, ns, &state);
         })},
        {"leave_group", of([=](std::int64_t ns) { return hearsay_worker_leave_group(w, ns); })}};
  }
  static Errc when_late(const std::string& name) {
    return name == "leave_group" ? Errc::no_agent : Errc::timed_out;
  }

  RunningFleet fleet{{.machines = 1, .workers = 3, .settings = kPatient}};
  const std::unique_ptr<Worker> worker =
      must(Worker::open({.fleet = fleet.file(), .name = "w0", .timeout = 30s, .group = "g"}));
  const std::string large = std::string(50'000, 'x');
  Stamp version;
  std::unique_ptr<Watch> watch;
  Waits waits;
};

TEST_P(EveryWait, EndsAtADeadlineThatIsJustDue) {
  for (const auto& [name, wait] : waits) {
    for (const Duration span : {0ns, 1ns, 1000ns, 100'000ns, 3'000'000ns}) {
      EXPECT_EQ(wait(span), when_late(name)) << name << " in " << span.count();
      if (name == "leave_group") break;  // It finishes its attempt, which takes over a second.
    }
  }
}

TEST_P(EveryWait, OutlastsSignalsAndThePausesOfTheirHandlers) {
  for (const auto& one : waits) {
    const auto wait = [&] {
      const Deadline began = Clock::now();
      const Errc code = one.second(200ms);
      EXPECT_GE(Clock::now() - began, 200ms) << one.first;
      return code;
    };
    EXPECT_EQ(amid_signals(wait), when_late(one.first)) << one.first;
  }
}

TEST_P(EveryWait, EndsAtACloseFromAnotherThread) {
  waits.erase("watch");  // It outlives its handle.
  std::map<std::string, std::future<Errc>> waiters;
  for (const auto& [name, wait] : waits) waiters[name] = std::async(std::launch::async, wait, 60s);
  for (auto& [name, waiter] : waiters)
    EXPECT_EQ(waiter.wait_for(20ms), std::future_status::timeout) << name;
  EXPECT_EQ(code_of(worker->close(Clock::now())), Errc::timed_out);
  for (auto& [name, waiter] : waiters) EXPECT_EQ(waiter.get(), Errc::closed) << name;
}

// `freshest_exact` fails at once without an agent, so here one runs, and waits for its witnesses.
class ExactWait : public testing::TestWithParam<bool> {
 protected:
  void SetUp() override {
    fleet.start(0);
    observer = must(Observer::open({.fleet = fleet.file(), .awaits_holders = false}));
  }
  // It also ends early if a busy host holds the agent up for a second, which shows nothing.
  Error ask(Duration span) {
    while (true) {
      const Deadline began = Clock::now();
      Error error = ask_once(span);
      waited = Clock::now() - began;
      if (!error.detail.ends_with("is not running")) return error;
    }
  }
  Error ask_once(Duration span) {
    if (!GetParam()) {
      const Result<ExactFreshest> answer = observer->freshest_exact(1, Clock::now() + span);
      return answer ? Error{} : answer.error();
    }
    const hearsay_exact_freshest* answer = nullptr;
    auto* const queries = hearsay_observer_queries(reinterpret_cast<hearsay_observer*>(&*observer));
    const auto code = hearsay_query_freshest_exact(queries, 1, nullptr, span.count(), &answer);
    return {static_cast<Errc>(code), hearsay_last_error()};
  }

  RunningFleet fleet{{.machines = 3, .workers = 3}, RunningFleet::Start::none};
  std::unique_ptr<Observer> observer;
  Duration waited{};
};

TEST_P(ExactWait, EndsAtItsDeadlineAndNotAtASignal) {
  for (const Duration span : {0ns, 1ns, 1000ns, 100'000ns, 3'000'000ns, 200'000'000ns}) {
    EXPECT_EQ(amid_signals([&] { return ask(span).code; }), Errc::no_agent);
    EXPECT_GE(waited, span);
  }
}

TEST_P(ExactWait, EndsWhenItsCallerGivesUp) {
  const hearsay_interrupter earlier =
      hearsay_set_interrupter({[](void*) { return true; }, nullptr});
  EXPECT_EQ(ask(30s).detail, "the agent had not answered yet");
  hearsay_set_interrupter(earlier);
}

std::string language_of(const testing::TestParamInfo<bool>& one) { return one.param ? "C" : "Cpp"; }

INSTANTIATE_TEST_SUITE_P(In, EveryWait, testing::Bool(), language_of);
INSTANTIATE_TEST_SUITE_P(In, ExactWait, testing::Bool(), language_of);

}  // namespace
}  // namespace hearsay::test::every_wait_test
