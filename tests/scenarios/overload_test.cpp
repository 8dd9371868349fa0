// Promise 7 with real agents: more is offered than a link or a reader can take.
#include <algorithm>

#include "scenario.hpp"

namespace hearsay::chaos {
namespace {

class Overloads : public Scenario {
 protected:
  // Workers 1 to `senders` send to worker 0 all that they can, until it has had `count` from each
  // and `length` has passed. Their shares must be fair by then, and all that was accepted must be
  // delivered.
  void flood(WorkerId senders, std::size_t bytes, std::size_t count, Duration length) {
    RecordedWorker& reader = open(0);
    std::vector<RecordedWorker*> workers;
    for (WorkerId id = 1; id <= senders; ++id) workers.push_back(&open(id));
    std::vector<std::size_t> received(senders);
    std::size_t open_messages = 0;
    const auto take_in = [&] {
      while (const auto message = reader.receive()) ++received.at(message->sender - 1U);
      must(reader.confirm_all());
      for (RecordedWorker* worker : workers) {
        for (const Outcome& outcome : worker->outcomes()) {
          EXPECT_EQ(outcome.fate, Fate::delivered);
          open_messages -= outcome.last.number - outcome.first.number + 1;
        }
      }
    };
    const Deadline end = Clock::now() + length;
    ASSERT_TRUE(until([&] {
      for (RecordedWorker* worker : workers) {
        while (worker->send(0, bytes)) ++open_messages;
      }
      take_in();
      return std::ranges::min(received) >= count && Clock::now() >= end;
    })) << testing::PrintToString(received);
    EXPECT_LE(std::ranges::max(received), 4 * std::ranges::min(received))
        << testing::PrintToString(received);
    ASSERT_TRUE(until([&] {
      take_in();
      return open_messages == 0;
    }));
  }
};

TEST_F(Overloads, SendersOfTheLargestMessagesAllGetAShare) {
  start({.plan = {.machines = 7, .workers = 7}});
  flood(6, kLargest, sized(500, 20), 0s);
}

// The last message in a sender's buffer waits for longer than the delivery timeout.
TEST_F(Overloads, LinksThatAreFarTooSlowFailNothing) {
  start({.plan = {.machines = 3, .workers = 3}});
  for (const MachineId from : {1, 2}) fleet().set_link(from, 0, {.bytes_per_second = kMiB});
  flood(2, 4000, 100, sized(60s, 6s));
}

// Most senders' messages queue at relays, for a last link that several share. Those links take
// longer than the delivery timeout.
TEST_F(Overloads, AGridWhoseLastLinksAreFarTooSlowFailsNothing) {
  constexpr MachineId kMachines = 18;
  constexpr std::size_t kEach = 250;
  start({.plan = {.machines = kMachines, .workers = kMachines}});
  for (MachineId from = 1; from < kMachines; ++from)
    fleet().set_link(from, 0, {.bytes_per_second = kMiB / 3});
  RecordedWorker& reader = open(0);
  std::vector<RecordedWorker*> senders;
  for (WorkerId id = 1; id < kMachines; ++id) senders.push_back(&open(id));
  std::vector<std::size_t> sent(senders.size());
  std::size_t settled = 0;
  ASSERT_TRUE(until([&] {
    while (reader.receive()) {
    }
    must(reader.confirm_all());
    for (std::size_t index = 0; index < senders.size(); ++index) {
      while (sent[index] < kEach && senders[index]->send(0, 4000)) ++sent[index];
      for (const Outcome& outcome : senders[index]->outcomes()) {
        EXPECT_EQ(outcome.fate, Fate::delivered);
        settled += outcome.last.number - outcome.first.number + 1;
      }
    }
    return settled == kEach * senders.size();
  }));
  std::uint64_t relayed = 0;
  for (MachineId machine = 1; machine < kMachines; ++machine)
    relayed += observe(machine)->status().metric("segments_relayed");
  EXPECT_GT(relayed, 0U);
}

}  // namespace
}  // namespace hearsay::chaos
