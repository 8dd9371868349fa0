// The library's own speed, with no load generator around it: a stream between two workers.
// Usage: stream_speed [MACHINES [THREADS [BYTES [MILLIONS]]]]
#include <hearsay/hearsay.hpp>

#include "model.hpp"
#include "support/temp_fleet.hpp"

namespace hearsay::model {
namespace {

using test::must;

void measure(std::size_t machines, std::size_t threads, std::size_t bytes, Time messages) {
  const test::TempFleet fleet({.machines = machines, .workers = 2});
  std::vector<std::unique_ptr<Agent>> agents;
  for (const MachineEntry& machine : fleet.fleet().machines) {
    agents.push_back(must(Agent::start({fleet.file(), machine.name, [](auto, auto) {}})));
  }
  const auto sender = must(Worker::open({fleet.file(), "w0"}));
  const auto receiver = must(Worker::open({fleet.file(), "w1"}));
  const std::vector<std::byte> payload(bytes, std::byte{7});
  must(sender->send(1, payload, kNever));
  test::consume(*receiver, kNever);

  const Time start = os::now();
  const Time cpu = os::read_clock(CLOCK_PROCESS_CPUTIME_ID);
  const Time own_cpu = thread_cpu();
  std::atomic<Time> sending = 0;
  std::vector<std::jthread> senders;
  for (std::size_t thread = 0; thread < threads; ++thread) {
    senders.emplace_back([&] {
      for (Time left = messages / static_cast<Time>(threads); left > 0; --left)
        must(sender->send(1, payload, kNever));
      sending += thread_cpu();
    });
  }
  messages -= messages % static_cast<Time>(threads);
  for (Time count = 0; count < messages; ++count) {
    const Message message = test::consume(*receiver, kNever);
    if (std::cmp_not_equal(message.id.number, count + 2) ||
        as_text(message.payload) != as_text(payload))
      throw std::runtime_error("a message is not what was sent");
  }
  const Time receiving = thread_cpu() - own_cpu;
  senders.clear();
  const Time all = os::read_clock(CLOCK_PROCESS_CPUTIME_ID) - cpu;
  fmt::print("{:.2f} million a second; ns a message: {} sending, {} receiving, {} in agents\n",
             static_cast<double>(messages) * 1e3 / static_cast<double>(os::now() - start),
             sending / messages, receiving / messages, (all - sending - receiving) / messages);
}

}  // namespace
}  // namespace hearsay::model

int main(int argc, char** argv) {
  const auto argument = [&](int index, std::size_t otherwise) {
    return argc > index ? std::stoul(argv[index]) : otherwise;
  };
  hearsay::model::measure(argument(1, 1), argument(2, 1), argument(3, 128),
                          static_cast<hearsay::Time>(argument(4, 10)) * 1'000'000);
}
