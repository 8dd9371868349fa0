// An answer that rests only on a machine's silence says so.
#include "sim/asking_fixture.hpp"

namespace hearsay::sim::unheard_entries_test {
namespace {

// The subject's machine is the one that goes unheard.
class UnheardEntries : public Asking {
 protected:
  using Asking::Asking;

  [[nodiscard]] ViewReader asker() const { return {*rig.computers[4].view(), nullptr}; }
  [[nodiscard]] std::optional<Cause> cause_by_state(Time threshold) const {
    const Silent answer =
        asker().silent(Duration(threshold), Silence::state, rig.computers[4].now());
    EXPECT_TRUE(answer.coverage.reliable);
    const auto entry = std::ranges::find(answer.workers, kSubject, &Presence::worker);
    return entry != answer.workers.end() ? std::optional(entry->cause) : std::nullopt;
  }
  // To a worker beside it.
  void keep_sending(Time duration) {
    for (const Time end = rig.timeline.now() + duration; rig.timeline.now() < end;) {
      rig.require_delivery(kSubject, kSubject + kMachines);
      rig.run_for(10 * kMillisecond);
    }
  }
};

TEST_F(UnheardEntries, AnOldCrashIsNotGivenAsWhyStateIsUnheard) {
  keep_sending(kSecond);
  crash(kSubject);
  rig.run_for(300 * kMillisecond);
  change_links(0, &Rig::cut);
  start(kSubject);
  keep_sending(3 * kSecond);
  EXPECT_EQ(cause_by_state(2 * kSecond), Cause::machine_unheard);
}

TEST_F(UnheardEntries, ACrashIsGivenWhileItsMachineIsHeard) {
  keep_sending(kSecond);
  crash(kSubject);
  rig.run_for(3 * kSecond);
  EXPECT_EQ(cause_by_state(2 * kSecond), Cause::crashed);
}

TEST_F(UnheardEntries, TheAgeOfAStarvedMachinesRowIsTrue) {
  std::vector<std::pair<Stamp, Time>> events;
  Duration oldest{};
  for (int step = 0; step < 1000; ++step) {
    // Its agent runs for 50 ms in every 2.5 s.
    if (step % 250 == 0 || step % 250 == 5) rig.computers[0].pause_agent(step % 250 != 0);
    rig.endpoint(kSubject).tick(rig.computers[0].now());
    events.emplace_back(rig.endpoint(kSubject).knows(kSubject), rig.timeline.now());
    rig.computers[4].asked_rows.insert(kSubject);
    rig.run_for(10 * kMillisecond);
    const Claim claim = asker().knows(kSubject, kSubject, rig.computers[4].now());
    const auto lacking =
        std::ranges::find_if(events, [&](const auto& one) { return one.first > claim.stamp; });
    if (lacking == events.end()) continue;
    ASSERT_GE(claim.age.count(), rig.timeline.now() - lacking->second) << step;
    if (claim.age != kUnknownAge) oldest = std::max(oldest, claim.age);
  }
  EXPECT_GT(oldest, Duration(2 * kSecond));
}

class PatientUnheardEntries : public UnheardEntries {
 protected:
  static Fleet patient_fleet() {
    Fleet fleet = with_resolution(0);
    fleet.settings.silence_threshold = Duration(30 * kSecond);
    return fleet;
  }
  PatientUnheardEntries() : UnheardEntries(patient_fleet()) {}
};

TEST_F(PatientUnheardEntries, NorIsAnOldVerdictThatItWasQuiet) {
  ASSERT_EQ(cause_by_state(kSecond), Cause::none);
  change_links(0, &Rig::cut);
  keep_sending(3 * kSecond);
  EXPECT_EQ(cause_by_state(kSecond), Cause::machine_unheard);
}

}  // namespace
}  // namespace hearsay::sim::unheard_entries_test
