// A rig whose tests follow every message to its outcome.
#pragma once

#include <gtest/gtest.h>

#include "sim/world/agent_process.hpp"
#include "sim/world/rig.hpp"

namespace hearsay::sim {

class Channels : public testing::Test {
 protected:
  void start(const Fleet& first) {
    fleet = first;
    fates_.clear();
    rig = std::make_unique<Rig>(fleet);
    ASSERT_TRUE(rig->boot(20 * kSecond));
    rig->run_for(3 * kSecond);
  }
  Computer& computer(std::size_t index) { return rig->computers[index]; }
  const Metrics& metrics(std::size_t index) { return computer(index).agent()->metrics(); }
  void install_everywhere() {
    for (Computer& one : rig->computers) one.install(fleet);
  }
  // Both ways, between that computer and all others.
  void isolate(std::size_t index) {
    for (Computer& other : rig->computers) {
      if (other.index() != index) rig->cut(computer(index), other);
    }
  }
  void restart_agent(std::size_t index) {
    computer(index).ask_agent_to_stop();
    ASSERT_TRUE(rig->run_until([&] { return computer(index).agent() == nullptr; }, kSecond));
    ASSERT_TRUE(computer(index).start_agent());
  }
  // Opens a worker that the rig does not know, or has closed.
  std::unique_ptr<WorkerProcess> open(std::size_t index, WorkerId worker,
                                      Confirm confirm = Confirm::one_at_a_time) {
    auto process = std::make_unique<WorkerProcess>(computer(index), worker, confirm);
    EXPECT_TRUE(rig->run_until([&] { return process->try_open(); }, 20 * kSecond)) << worker;
    return process;
  }

  bool try_send(WorkerId from, WorkerId to, std::size_t bytes = 1, Time lifetime = kEndOfTime) {
    const Time now = rig->computer_of(from).now();
    payload_.resize(bytes);
    const bool is_sent =
        rig->endpoint(from)
            .try_send(to, payload_, now, lifetime == kEndOfTime ? kEndOfTime : now + lifetime)
            .has_value();
    rig->workers[from]->ring_if_needed();
    return is_sent;
  }
  // Waits for room.
  void send(WorkerId from, WorkerId to, std::size_t bytes = 1, Time lifetime = kEndOfTime) {
    const auto is_sent = [&] { return try_send(from, to, bytes, lifetime); };
    ASSERT_TRUE(is_sent() || rig->run_until(is_sent, 10 * kSecond, 100 * kMicrosecond));
  }
  // Reads until so many have come, or the time is up. Returns how many did.
  std::size_t read(WorkerId reader, std::size_t count, Time limit) {
    std::size_t got = 0;
    rig->run_until(
        [&] {
          while (rig->receive(reader)) ++got;
          return got >= count;
        },
        limit);
    return got;
  }

  // The fates of all that the worker has sent, as far as it has them by the limit.
  const std::vector<Fate>& fates(WorkerId sender, std::size_t count = 0, Time limit = 0) {
    std::vector<Fate>& known = fates_[sender];
    const auto has_all = [&] {
      for (const auto& [first, last, fate] : rig->endpoint(sender).ledger().outcomes())
        known.insert(known.end(), last.number - first.number + 1, fate);
      return known.size() >= count;
    };
    if (!has_all()) rig->run_until(has_all, limit);
    return known;
  }

  Fleet fleet;
  std::unique_ptr<Rig> rig;

 private:
  std::vector<std::byte> payload_;
  std::map<WorkerId, std::vector<Fate>> fates_;
};

}  // namespace hearsay::sim
