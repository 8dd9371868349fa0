// Every call that waits, in C++ and in C, against each thing that can end or hold up a wait.
#include <hearsay/hearsay.h>

#include <future>

#include "running_fleet.hpp"

namespace hearsay::test::every_wait_test {
namespace {

// With the agents stopped, each wait lasts until its deadline.
class EveryWait : public testing::TestWithParam<bool> {
 protected:
  using Waits = std::map<std::string, std::function<Errc(Duration)>>;

  void SetUp() override {
    fleet.stop(0);
    version = must(worker->publish(as_bytes("unsaved")));
    fill_channel(*worker, 1);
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
            {"receive", [=](Duration span) { return code_of(w->receive(in(span))); }},
            {"flush", [=](Duration span) { return code_of(w->flush(in(span))); }},
            {"copies",
             [=, this](Duration span) { return code_of(w->wait_for_copies(version, in(span))); }},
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
        {"receive", of([=](std::int64_t ns) {
           hearsay_message message;
           return hearsay_worker_receive(w, ns, &message);
         })},
        {"flush", of([=](std::int64_t ns) { return hearsay_worker_flush(w, ns); })},
        {"copies", of([=, this](std::int64_t ns) {
           return hearsay_worker_wait_for_copies(w, {version.incarnation, version.event}, ns);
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
  struct sigaction pause {};
  struct sigaction before {};
  pause.sa_handler = [](int) {
    const int saved = errno;
    poll(nullptr, 0, 30);
    errno = saved;
  };
  sigaction(SIGUSR1, &pause, &before);
  for (const auto& one : waits) {
    std::atomic<bool> is_over = false;
    std::thread waiter([&] {
      const Deadline began = Clock::now();
      EXPECT_EQ(one.second(200ms), when_late(one.first)) << one.first;
      EXPECT_GE(Clock::now() - began, 200ms) << one.first;
      is_over = true;
    });
    for (; !is_over; std::this_thread::sleep_for(45ms))
      pthread_kill(waiter.native_handle(), SIGUSR1);
    waiter.join();
  }
  sigaction(SIGUSR1, &before, nullptr);
}

TEST_P(EveryWait, EndsAtACloseFromAnotherThread) {
  std::map<std::string, std::future<Errc>> waiters;
  for (const auto& [name, wait] : waits) waiters[name] = std::async(std::launch::async, wait, 60s);
  for (auto& [name, waiter] : waiters)
    EXPECT_EQ(waiter.wait_for(20ms), std::future_status::timeout) << name;
  EXPECT_EQ(code_of(worker->close(Clock::now())), Errc::timed_out);
  for (auto& [name, waiter] : waiters) EXPECT_EQ(waiter.get(), Errc::closed) << name;
}

INSTANTIATE_TEST_SUITE_P(In, EveryWait, testing::Bool(),
                         [](const auto& one) { return one.param ? "C" : "Cpp"; });

}  // namespace
}  // namespace hearsay::test::every_wait_test
