// The rule by which a machine gives, withholds, sets aside or frees a copy.
#include "protocol/state/copy_judge.hpp"

#include "sim/changing_fixture.hpp"

namespace hearsay::sim::copy_judge_test {
namespace {

using enum CopyVerdict;

enum class Place : std::uint8_t { no_set, member, outside, scattered, outside_scattered };

// One machine's situation, with a worker that has moved once.
struct Case {
  Place place = Place::no_set;
  bool is_written_off = false;
  bool is_retired = false;
  Moves stay = 0;  // The copy's.
  CopyFacts facts = {};

  [[nodiscard]] CopyVerdict verdict() const {
    FleetRecord record;
    RecordedMachine self{make_machine(0)};
    self.written_off = is_written_off;
    self.may_keep_strays = place == Place::scattered;
    record.machines.add(self);
    RecordedWorker worker{make_fleet(1, 1).workers[0]};
    worker.moves = 1;
    worker.retired = is_retired;
    if (place != Place::no_set) worker.set.term = 5;
    if (place == Place::member) worker.set = {.term = 5, .places = {0, 1, 2}, .size = 3};
    if (place == Place::outside) worker.set = {.term = 5, .places = {1, 2, 3}, .size = 3};
    record.workers.add(worker);
    return judge_copy(record, 0, 0, facts);
  }
};

void for_each_case(const std::function<void(const Case&, CopyVerdict)>& check) {
  for (unsigned bits = 0; bits < 128 * 3 * 5; ++bits) {
    const auto bit = [&](unsigned which) { return (bits >> which & 1) != 0; };
    const Moves stay = bits / 128 % 3;
    const Case one{static_cast<Place>(bits / 128 / 3),
                   bit(0),
                   bit(1),
                   stay,
                   {incarnation_of(stay, 7), bit(2), bit(3) && stay != 0, bit(4), bit(5), bit(6)}};
    SCOPED_TRACE(bits);
    check(one, one.verdict());
  }
}

TEST(CopyJudge, FreesNothingOfALiveWorkerThatAnySetMayCountOn) {
  for_each_case([](const Case& one, CopyVerdict verdict) {
    const bool is_freed = verdict == spare || verdict == foreign || verdict == retired;
    const bool may_be_needed = one.place != Place::outside || one.facts.is_promised ||
                               one.facts.knows_of_later_set || one.is_written_off;
    EXPECT_FALSE(is_freed && may_be_needed && !one.is_retired);
  });
}

TEST(CopyJudge, GivesNothingThatCouldBeAnotherHistorys) {
  for_each_case([](const Case& one, CopyVerdict verdict) {
    const bool is_stray =
        one.place == Place::outside && !one.facts.is_promised && !one.facts.is_of_this_life;
    const bool may_bury =
        one.facts.could_bury || (one.facts.is_unproven && (one.stay > 1 || is_stray));
    EXPECT_TRUE(!may_bury || one.is_retired || is_withheld(verdict));
  });
}

TEST(CopyJudge, GivesWhatAMemberHasOfARecordedStay) {
  for_each_case([](const Case& one, CopyVerdict verdict) {
    const bool is_needed = one.place == Place::member || one.place == Place::scattered;
    EXPECT_TRUE(!is_needed || one.is_retired || one.facts.could_bury || one.stay > 1 ||
                verdict == counts);
  });
}

class WrittenOffSet : public SavedAmong<9> {
 protected:
  // Its worker's machine has been one that is no witness.
  void SetUp() override {
    SavedAmong::SetUp();
    file = first_file();
    for (std::size_t home = 5; home < 9; ++home) {
      rig.workers[0].reset();
      install(file = with_move(file, 0, home));
      ASSERT_TRUE(opens_on(0, home));
      saved = publish_and_wait(0, "precious");
      rig.run_for(5 * kSecond);
      members = keeping();
      if (std::ranges::count_if(members, [](std::size_t one) { return one < 5; }) <= 2) return;
    }
    FAIL() << "every set has most of the witnesses";
  }

  Fleet file;
  Stamp saved;
  Machines members;
};

TEST_F(WrittenOffSet, KeepsItsCopiesAsideWhenItReturns) {
  power_off(members);
  file = with_retirements(file, members, a_machine_outside(members));
  file.workers[0].takes_over = true;
  for (const std::size_t machine : members)
    file.machines[machine].written_off = file.machines[machine].loses_state = true;
  install(file);
  rig.run_for(10 * kSecond);
  ASSERT_FALSE(fetch(a_machine_outside(members), 0).stamp.known());
  for (int boots = 0; boots < 2; ++boots) {
    for (const std::size_t machine : members) boot(machine);
    rig.run_for(10 * kSecond);
    for (const std::size_t machine : members) {
      EXPECT_TRUE(has_synced(rig.computers[machine], 0, saved)) << "m" << machine << " erases it";
      EXPECT_EQ(metrics(machine).copies_kept, 0);
      EXPECT_NE(metrics(machine).copies_unclaimed, 0);
    }
    power_off(members);
  }
}

}  // namespace
}  // namespace hearsay::sim::copy_judge_test
