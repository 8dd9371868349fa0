// A restarted agent has forgotten which of a machine's two copies is the newer, and may reach the
// other first. That one knows nothing of the receiver, and refuses its messages.
#include <gtest/gtest.h>

#include "sim/world/rig.hpp"

namespace hearsay::sim::clone_test {
namespace {

class OutdatedClone : public testing::Test {
 protected:
  void SetUp() override {
    outdated.lacks_room_for_names = true;
    for (Computer* computer : {&sender, &witness, &outdated}) ASSERT_TRUE(computer->start_agent());
    rig.timeline.run_for(2 * kSecond);
    const auto old_record = sender.disk.record();
    rig.cut(outdated, sender);
    rig.cut(outdated, witness);
    rig.timeline.run_for(kSecond);
    ASSERT_TRUE(rig.boot(10 * kSecond));
    // It stays unconfirmed, so the next agent will ask after it.
    rig.require_delivery(0, 1);
    rig.run_for(kSecond);
    witness.power_off();
    sender.kill_agent();
    // Otherwise its next agent would remember the current copy, and refuse the other.
    sender.disk.restore(old_record);
  }

  void be_refused() {
    rig.cut(current, sender);
    rig.mend(outdated, sender);
    ASSERT_TRUE(sender.start_agent());
    const auto told = [&] { return rig.endpoint(0).ledger().has_outcomes(); };
    ASSERT_TRUE(rig.run_until(told, kSecond));
    ASSERT_EQ(rig.endpoint(0).ledger().outcomes().at(0).fate, Fate::unknown);
  }

  void reach_the_current_copy() {
    outdated.power_off();
    rig.mend(current, sender);
    rig.run_for(2 * kSecond);
  }

  Fleet fleet = make_fleet(3, 2);
  Rig rig{fleet};
  Computer& sender = rig.computers[0];
  Computer& current = rig.computers[1];
  Computer& witness = rig.computers[2];
  // Its fleet file lacks the receiver. A bulletin that named it would show the sender's agent that
  // this copy is outdated, perhaps before any refusal.
  Computer& outdated = rig.add_computer(current.machine(), make_fleet(3, 1));
};

// Sent any sooner, it could leave for the outdated copy, and rightly end as `unknown`.
TEST_F(OutdatedClone, ItsRefusalDoesNotHoldUpAMessageThatWasWaiting) {
  ASSERT_NO_FATAL_FAILURE(be_refused());
  const MessageId waiting = rig.send(0, 1, as_bytes("sent meanwhile")).value();
  rig.run_for(200 * kMillisecond);
  reach_the_current_copy();
  const Result<Message> message = rig.receive(1);
  ASSERT_TRUE(message);
  EXPECT_EQ(message->id, waiting);
}

TEST_F(OutdatedClone, ItsRefusalDoesNotFailLaterMessagesOnAChannelThatWentIdle) {
  ASSERT_NO_FATAL_FAILURE(be_refused());
  rig.run_for(200 * kMillisecond);
  reach_the_current_copy();
  EXPECT_NO_THROW(rig.require_delivery(0, 1));
}

TEST_F(OutdatedClone, ItDoesNotVouchForTheOtherCopysClaims) {
  const Time cut_at = sender.now();
  rig.cut(current, sender);
  rig.run_for(kSecond);
  rig.mend(outdated, sender);
  ASSERT_TRUE(sender.start_agent());
  rig.run_for(kSecond);
  const FeedTimes& times = sender.view()->header->feeds[current.machine()];
  EXPECT_LE(times.keepers.load(), cut_at);
}

// The receiver's machine has the clone's rolls before its link state, and so still has a session
// with the original. The two copies' clocks are hours apart.
TEST(NewerClone, ItsClockDoesNotDateTheOriginalsMessages) {
  const Fleet fleet = make_fleet(5, 2);
  Rig rig(fleet);
  Computer& receiver = rig.computers[0];
  Computer& original = rig.computers[1];
  original.clocks.origin += 20'000 * kSecond;
  ASSERT_TRUE(rig.boot());
  rig.run_for(2 * kSecond);
  rig.require_delivery(1, 0);
  Computer& clone = rig.add_computer(1, fleet);
  for (std::size_t other = 2; other < rig.computers.size(); ++other) {
    rig.cut(receiver, rig.computers[other]);
    rig.cut(original, rig.computers[other]);
  }
  rig.run_for(kSecond);
  ASSERT_TRUE(clone.start_agent());
  auto twin = std::make_unique<WorkerProcess>(clone, 1);
  ASSERT_TRUE(rig.run_until([&] { return twin->try_open(); }, 10 * kSecond));
  rig.lose_records(Record::link_state);
  rig.mend(receiver, rig.computers[2]);

  // The original would stop if it heard of the clone first. The receiver's machine asks for another
  // roll once the original's beat is overdue.
  original.pause_agent(true);
  ASSERT_TRUE(rig.send(1, 0, {}));
  const auto reported = [&] { return receiver.view()->life(1); };
  ASSERT_TRUE(rig.run_until(
      [&] { return reported().incarnation == twin->endpoint().incarnation(); }, 3 * kSecond))
      << std::hex << reported().incarnation << " " << twin->endpoint().incarnation();
  twin.reset();
  ASSERT_TRUE(rig.run_until([&] { return reported().phase == Phase::crashed; }, kSecond));
  original.pause_agent(false);
  std::optional<Duration> waited;
  ASSERT_TRUE(rig.run_until(
      [&] {
        if (const Result<Message> message = rig.receive(0)) waited = message->waited;
        return waited.has_value();
      },
      kSecond));
  EXPECT_EQ(waited.value().count(), kUnknownAge.count());
}

}  // namespace
}  // namespace hearsay::sim::clone_test
