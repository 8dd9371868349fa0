// Fleets in which w0 has saved a version, for tests of cuts that look like deaths.
#pragma once

#include "sim/changing_fixture.hpp"

namespace hearsay::sim {

template <std::size_t MachineCount, std::size_t WitnessCount>
class Lookalikes : public SavedAmong<MachineCount, WitnessCount> {
 protected:
  void SetUp() override {
    Saved::SetUp();
    first = this->publish_and_wait(0, "first");
  }
  // Starts a computer with an empty disk, which cannot reach `far`. Returns its index.
  std::size_t start_beyond(const Machines& far, std::size_t machine, const Fleet& file) {
    Computer& computer = this->rig.add_computer(static_cast<MachineId>(machine), file);
    this->part({computer.index()}, far);
    EXPECT_TRUE(computer.start_agent());
    return computer.index();
  }
  void reboot(const Machines& machines) {
    this->power_off(machines);
    for (const std::size_t machine : machines) this->boot(machine);
  }
  // One witness a file, as `fleet check --after` demands. Returns the last.
  Fleet retire_in_turn(const Machines& machines, std::size_t heir, const Machines& told) {
    Fleet file = this->first_file();
    for (const std::size_t machine : machines) {
      file = with_retirements(file, {machine}, heir);
      this->give(file, told);
      this->rig.run_for(5 * kSecond);
    }
    return file;
  }
  Stamp save_on(std::size_t computer) {
    if (!this->opens_on(0, computer, 10 * kSecond)) return {};
    const Stamp stamp = this->publish(0, "second");
    return this->is_copied_within(0, 15 * kSecond) ? stamp : Stamp{};
  }
  // Tries to, and must succeed just if it `can`. Returns the last version that is saved.
  Stamp save_if(bool can, std::size_t computer) {
    const Stamp saved = save_on(computer);
    EXPECT_EQ(saved.known(), can) << "whether c" << computer << " saves";
    return std::max(first, saved);
  }
  // w0 must save on that computer just if it `can`, and the asker must deny nothing.
  void expect_no_save_denied(bool can, std::size_t computer, std::size_t asker) {
    const Stamp saved = save_if(can, computer);
    this->rig.run_for(3 * kSecond);
    this->expect_not_denied(asker, 0, saved);
  }
  // Most of the witnesses that run have booted, so the record waits for the rest.
  void expect_save_to_await(const Machines& absent, std::size_t computer = 0) {
    ASSERT_TRUE(this->opens_on(0, computer, 10 * kSecond));
    const Stamp stamp = this->publish(0, "second");
    this->expect_save_held_up(0, StateObstacle::too_few_witnesses);
    this->expect_not_denied(computer, 0, first);
    for (const std::size_t machine : absent) this->boot(machine);
    ASSERT_TRUE(this->is_copied_within(0, 10 * kSecond));
    this->expect_sure(computer, 0, stamp);
  }
  void expect_sure_of_a_save(std::size_t computer, std::size_t asker) {
    const Stamp saved = save_on(computer);
    ASSERT_TRUE(saved.known());
    this->expect_sure(asker, 0, saved);
  }

  Stamp first;
};

using LookalikesOfThree = Lookalikes<3, 3>;
using LookalikesOfFour = Lookalikes<4, 4>;
using LookalikesOfFive = Lookalikes<5, 5>;
using LookalikesOfSeven = Lookalikes<7, 5>;
using LookalikesOfNine = Lookalikes<9, 5>;
using LookalikesWithOneWitness = Lookalikes<7, 1>;
using LookalikesWithFourWitnesses = Lookalikes<5, 4>;
using LookalikesWithThreeWitnesses = Lookalikes<7, 3>;

}  // namespace hearsay::sim
