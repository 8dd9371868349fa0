// What the public API costs on real agents: a query, a round trip, a stream and a light load.
// Usage: api_speed [MACHINES], where the two workers share one machine or have one each.
#include <hearsay/hearsay.hpp>
#include <random>

#include "model.hpp"
#include "support/temp_fleet.hpp"

namespace hearsay::model {
namespace {

using test::consume;
using test::must;

const std::array<std::byte, 128> kPayload{};

template <class Call>
void time_call(const char* name, Call call) {
  constexpr Time kCalls = 2'000'000;
  const Time start = thread_cpu();
  for (Time count = 0; count < kCalls; ++count) std::ignore = call();
  fmt::print("{}: {} ns\n", name, (thread_cpu() - start) / kCalls);
}

// In both of these, `pause` runs before each send.
template <class Pause>
void ping_pong(const char* name, Worker& a, Worker& b, Time count, Pause pause) {
  std::vector<Time> trips(count);
  const Time cpu = os::read_clock(CLOCK_PROCESS_CPUTIME_ID);
  const std::jthread echo([&] {
    for (Time trip = 0; trip < count; ++trip) {
      must(b.send(a.id(), consume(b, kNever).payload, kNever));
    }
  });
  for (Time& trip : trips) {
    pause();
    const Time start = os::now();
    must(a.send(b.id(), kPayload, kNever));
    consume(a, kNever);
    trip = os::now() - start;
  }
  fmt::print("{}: p50 {:.1f} us, p99 {:.1f} us; CPU a trip {:.1f} us\n", name,
             quantile_us(trips, 0.5), quantile_us(trips, 0.99),
             microseconds((os::read_clock(CLOCK_PROCESS_CPUTIME_ID) - cpu) / count));
}

template <class Pause>
void one_way(const char* name, Worker& a, Worker& b, Time messages, Pause pause) {
  const Time start = os::now();
  const Time cpu = os::read_clock(CLOCK_PROCESS_CPUTIME_ID);
  const Time sender_cpu = thread_cpu();
  Time receiver_cpu = 0;
  std::thread receiver([&] {
    for (Time count = 0; count < messages; ++count) consume(b, kNever);
    receiver_cpu = thread_cpu();
  });
  for (Time count = 0; count < messages; ++count) {
    pause();
    must(a.send(b.id(), kPayload, kNever));
  }
  receiver.join();
  fmt::print("{}: {} messages/s; CPU a message {} ns in all, {} sending, {} receiving\n", name,
             messages * kSecond / (os::now() - start),
             (os::read_clock(CLOCK_PROCESS_CPUTIME_ID) - cpu) / messages,
             (thread_cpu() - sender_cpu) / messages, receiver_cpu / messages);
}

void measure(std::size_t machines) {
  const test::TempFleet fleet({.machines = machines, .workers = 2});
  std::vector<std::unique_ptr<Agent>> agents;
  for (const MachineEntry& machine : fleet.fleet().machines) {
    agents.push_back(must(Agent::start({fleet.file(), machine.name, [](auto, auto) {}})));
  }
  const auto a = must(Worker::open({fleet.file(), "w0"}));
  const auto b = must(Worker::open({fleet.file(), "w1"}));
  time_call("knows", [&] { return a->knows(1); });
  time_call("empty try_receive", [&] { return a->try_receive(); });
  ping_pong("round trips", *a, *b, 10'000, [] {});
  one_way("stream", *a, *b, 5'000'000, [] {});
  std::mt19937 random(1);
  std::exponential_distribution gap(2000.0 / kSecond);
  Time next = os::now();
  const auto poisson = [&] { os::sleep_until(next += static_cast<Time>(gap(random))); };
  one_way("2,000 a second", *a, *b, 4000, poisson);
  ping_pong("2,000 round trips a second", *a, *b, 4000, poisson);
}

}  // namespace
}  // namespace hearsay::model

int main(int argc, char** argv) {
  hearsay::model::measure(argc > 1 && std::string_view(argv[1]) == "1" ? 1 : 2);
}
