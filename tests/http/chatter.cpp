// Usage: chatter FLEET ROUND_MS WORKER...
// Runs those workers on one thread until standard input ends. In each round, each reads its queue
// and sends to a random member. A last one whose name begins with x joins, and retires at the end.
#include <poll.h>

#include <hearsay/worker.hpp>
#include <random>

#include "support/temp_fleet.hpp"

int main(int argc, char** argv) {
  using namespace hearsay;
  const std::vector<std::string> arguments(argv, argv + argc);
  const int round_ms = std::stoi(arguments.at(2));
  std::vector<std::unique_ptr<Worker>> workers;
  for (const std::string& name : std::span(arguments).subspan(3)) {
    WorkerOptions options{.fleet = arguments[1], .name = name, .timeout = std::chrono::seconds(60)};
    options.join = name.starts_with('x');
    workers.push_back(test::must(Worker::open(options)));
  }
  std::vector<Member> members = workers.at(0)->members();
  // A joiner that is killed must leave no message unread, or its machine could not leave.
  std::erase_if(members, [](const Member& member) { return member.name.starts_with('x'); });
  std::minstd_rand random(workers[0]->id() + 1);
  for (pollfd input{.fd = 0, .events = POLLIN}; ::poll(&input, 1, round_ms) <= 0;) {
    for (const auto& worker : workers) {
      while (const auto message = worker->try_receive()) std::ignore = worker->confirm(message->id);
      // Some members are dead on purpose, so refusals and failures are expected.
      std::ignore = worker->outcomes();
      std::ignore = worker->try_send(members[random() % members.size()].id, as_bytes("hello"));
    }
  }
  if (!arguments.back().starts_with('x')) return 0;
  workers.back()->retire_at_close();
  std::ignore = workers.back()->close(Clock::now() + std::chrono::seconds(30));
}
