// A proof about holders must be later than what it rules out.
#include "sim/asking_fixture.hpp"

namespace hearsay::sim::late_proofs_test {
namespace {

using LateProof = Asking;

// The question comes between two ticks of the learner's agent.
TEST_F(LateProof, AnExactAnswerHasWhatAQueryTaughtJustBefore) {
  pass_on(kSubject, {1});
  const Computer& asker = rig.computers[4];
  for (const Computer& other : rig.computers)
    rig.network.path(rig.computers[0].station, other.station).delay = 10 * kMillisecond;
  rig.run_for(5 * kSecond);
  for (int round = 0; round < 25; ++round) {
    const Time asked_at = asker.now() + 1;
    asker.asked_rows.insert(kAskedToCanvass + kSubject);
    const auto poll = [&](bool is_due) {
      return ViewReader(*asker.view(), nullptr)
          .freshest_exact(kSubject, {}, asked_at, is_due, asker.now());
    };
    // Another's call has just had the clerk begin, which this one may then share.
    Stamp taught;
    const auto teach = [&] {
      if (poll(true)) return true;
      taught = rig.endpoint(kSubject).tick(rig.computers[0].now());
      rig.endpoint(2).learn(kSubject, taught);
      return false;
    };
    ASSERT_TRUE(rig.run_until(teach, kSecond, 100 * kMicrosecond));
    ASSERT_TRUE(rig.run_until([&] { return poll(false).has_value(); }, kSecond));
    const Freshest answer = poll(false)->answer;
    ASSERT_TRUE(answer.coverage.reliable);
    EXPECT_GE(answer.holders[0].stamp, taught) << round;
    rig.run_for(201 * kMillisecond);
  }
}

// A deputy for a thousand workers takes seconds to get round to each, and a canvass lasts longer.
TEST_F(LateProof, NobodyIsNotTheAnswerByACanvassFromBeforeTheSubjectWasLost) {
  const Computer& asker = rig.computers[4];
  ASSERT_TRUE(observe(4).coverage.reliable);
  Seqlock<StoredStandings>& stored = asker.view()->stored_standings(kSubject);
  StoredStandings before = stored.peek();
  before.head.canvass.good_until = asker.now() + 20 * kSecond;
  rig.run_for(kSecond);
  rig.require_delivery(kSubject, 1);
  cut_power(0);
  rig.run_for(3 * kSecond);
  EXPECT_TRUE(observe(4).coverage.reliable);
  EXPECT_EQ(ids_of(observe(4).holders), Ids{1});
  stored.edit([&](StoredStandings& live) { live = before; });
  EXPECT_EQ(observe(4).coverage.doubt, Doubt::awaited);
}

}  // namespace
}  // namespace hearsay::sim::late_proofs_test
