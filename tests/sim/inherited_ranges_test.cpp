// A machine's numbers can lie on both sides of its clone's. What a successor inherits on the one
// must say nothing false of the messages that were sent on the other.
#include <gtest/gtest.h>

#include "sim/world/site.hpp"
#include "sim/world/worker_process.hpp"

namespace hearsay::sim::inherited_ranges_test {
namespace {

class InheritedRanges : public testing::Test {
 protected:
  InheritedRanges() {
    fleet.settings.delivery_timeout = std::chrono::seconds(60);
    site.add_computer(0, fleet);
    site.add_computer(0, fleet);
    original().clocks = clone().clocks;
    original().tuning.epochs.starts_before_renewal = 2;
  }
  Computer& original() { return site.computers[0]; }
  Computer& clone() { return site.computers[1]; }

  std::unique_ptr<WorkerProcess> open(Computer& computer) {
    auto worker = std::make_unique<WorkerProcess>(computer, 0);
    EXPECT_TRUE(site.timeline.run_until([&] { return worker->try_open(); }, kSecond, kMillisecond));
    return worker;
  }
  // From an incarnation of its own, to a worker that never runs.
  MessageId send_and_die(Computer& computer) {
    const auto worker = open(computer);
    const MessageId id = worker->endpoint().try_send(1, {}, computer.now()).value();
    worker->ring_if_needed();
    site.timeline.run_for(300 * kMillisecond);
    return id;
  }
  // The clone sends its message after the original's first.
  void run(int starts) {
    ASSERT_TRUE(original().start_agent());
    sent.push_back(send_and_die(original()));
    ASSERT_TRUE(clone().start_agent());
    clones = send_and_die(clone());
    site.timeline.run_for(kSecond);
    for (int start = 0; start < starts; ++start) sent.push_back(send_and_die(original()));
    ASSERT_TRUE(sent.front() < clones && clones < sent.back());
    site.timeline.run_for(70 * kSecond);
    inherited = open(original())->endpoint().ledger().outcomes();
  }
  std::optional<Fate> fate_of(const MessageId& id) {
    for (const auto& [first, last, fate] : inherited) {
      if (first <= id && id <= last) return fate;
    }
    return std::nullopt;
  }

  Fleet fleet = make_fleet(1, 2);
  Site site{1, {}};
  std::vector<MessageId> sent;
  MessageId clones;
  std::vector<Outcome> inherited;
};

TEST_F(InheritedRanges, LeaveOutAClonesIncarnation) {
  ASSERT_NO_FATAL_FAILURE(run(8));
  EXPECT_EQ(fate_of(clones), std::nullopt);
  for (const MessageId& id : sent) EXPECT_EQ(fate_of(id), Fate::not_delivered);
}

TEST_F(InheritedRanges, AreUnknownWhereTheMailboxNoLongerListsItsIncarnations) {
  ASSERT_NO_FATAL_FAILURE(run(80));
  EXPECT_EQ(fate_of(clones), Fate::unknown);
  EXPECT_EQ(fate_of(sent.front()), Fate::unknown);
  EXPECT_EQ(fate_of(sent.back()), Fate::not_delivered);
}

}  // namespace
}  // namespace hearsay::sim::inherited_ranges_test
