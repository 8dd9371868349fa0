// Readers and keepers go by the messages that a program receives, on either track.
#include "sim/asking_fixture.hpp"

namespace hearsay::sim::urgent_readings_test {
namespace {

class UrgentReadings : public Asking {
 protected:
  UrgentReadings() : Asking(with_resolution(1600 * kMillisecond)) {}

  void send(WorkerId to, Track track) {
    ASSERT_TRUE(rig.send(kSubject, to, {}, {.track = track}));
    rig.run_for(20 * kMillisecond);
  }
  void pass(WorkerId to, Track track) {
    send(to, track);
    ASSERT_TRUE(rig.receive(to));
  }
  void keep_next(WorkerId keeper) {
    const Result<Message> state = rig.receive(keeper);
    ASSERT_TRUE(state);
    ASSERT_TRUE(rig.endpoint(keeper).hold(kSubject, state->stamp, rig.computer_of(keeper).now()));
    rig.workers[keeper]->ring_if_needed();
  }
  Freshest settled(const FreshestOptions& options = {}) {
    rig.run_for(3 * kSecond);
    const Freshest answer = observe(4, options);
    EXPECT_EQ(answer.coverage.doubt, Doubt::none);
    return answer;
  }
};

TEST_F(UrgentReadings, TheLastReaderMayHaveReadAnUrgentMessage) {
  pass(1, Track::ordinary);
  pass(2, Track::urgent);
  EXPECT_EQ(ids_of(settled().readers), (Ids{2, 1}));
  crash(2);
  EXPECT_EQ(settled().lost_reader.worker, 2U);
}

// No nomination is left, so a canvass must find it.
TEST_F(UrgentReadings, OneThatIsReadAfterItsSendersMachineIsLostCounts) {
  pass(1, Track::ordinary);
  send(2, Track::urgent);
  cut_power(0);
  EXPECT_EQ(ids_of(settled().readers), Ids{1});
  ASSERT_TRUE(rig.receive(2));
  EXPECT_EQ(ids_of(settled().readers), (Ids{2, 1}));
}

TEST_F(UrgentReadings, OneOfThePreviousIncarnationIsRemembered) {
  pass(1, Track::ordinary);
  send(2, Track::urgent);
  restart(kSubject);
  send(2, Track::urgent);
  for (int count = 0; count < 2; ++count) ASSERT_TRUE(rig.receive(2));
  EXPECT_EQ(ids_of(settled({.previous_incarnation = true}).readers), (Ids{2, 1}));
}

TEST_F(UrgentReadings, ANomineeThatKnowsOfManyIncarnationsStillClaims) {
  using enum Track;
  for (const Track track : {ordinary, ordinary, ordinary, urgent, urgent}) {
    pass(1, track);
    restart(kSubject);
  }
  for (int unread = 0; unread < 2; ++unread) {
    send(1, ordinary);
    restart(kSubject);
  }
  send(1, ordinary);
  EXPECT_EQ(settled().holders[0].stamp, rig.endpoint(kSubject).knows(kSubject));
}

TEST_F(UrgentReadings, AKeeperIsRankedByItsStateAndNotByALaterPing) {
  const Stamp shared = rig.endpoint(kSubject).tick(rig.computers[0].now());
  send(1, Track::ordinary);
  send(2, Track::ordinary);
  pass(1, Track::urgent);
  ASSERT_EQ(rig.endpoint(kSubject).knows(kSubject), shared);
  for (const WorkerId keeper : {1, 2}) keep_next(keeper);
  EXPECT_EQ(ids_of(settled().keepers), (Ids{2, 1}));
}

TEST_F(UrgentReadings, AnUrgentStateOutranksWhatItsKeeperReadBefore) {
  const Stamp shared = rig.endpoint(kSubject).tick(rig.computers[0].now());
  pass(2, Track::ordinary);
  send(1, Track::ordinary);
  send(2, Track::urgent);
  ASSERT_EQ(rig.endpoint(kSubject).knows(kSubject), shared);
  for (const WorkerId keeper : {1, 2}) keep_next(keeper);
  EXPECT_EQ(ids_of(settled().keepers), (Ids{2, 1}));
}

}  // namespace
}  // namespace hearsay::sim::urgent_readings_test
