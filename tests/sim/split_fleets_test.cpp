// An operator takes the far side of a cut for dead, and mends the fleet in any order without it.
// `HEARSAY_SPLITS=FIRST,COUNT` runs other seeds.
#include <fmt/ranges.h>

#include <sstream>

#include "protocol/epochs/witnesses.hpp"
#include "sim/changing_fixture.hpp"

namespace hearsay::sim {
namespace {

template <std::size_t MachineCount, std::size_t WitnessCount>
class SplitFleet final : public SavedAmong<MachineCount, WitnessCount> {
 public:
  explicit SplitFleet(Random& random) : random_(random) {}

  // Says whether some version was saved after the cut.
  bool run() {
    Saved::SetUp();
    this->publish_and_wait(0, "first");
    cut_at_random();
    for (auto left = random_.between(1, 12); left != 0; --left) {
      change_something();
      this->rig.run_for(random_.pick({Time{0}, kSecond, 6 * kSecond}));
    }
    const auto home = near_.find(file_.workers[0].machine);
    const Stamp saved = save_on(home != near_.end() ? home->second : 0);
    SCOPED_TRACE(fmt::format("{} machines, {} witnesses: {}", MachineCount, WitnessCount,
                             fmt::join(story_, ", ")));
    for (const Computer& asker : this->rig.computers) {
      if (saved.known() && asker.serving()) this->expect_not_denied(asker.index(), 0, saved);
    }
    return saved.known();
  }

 private:
  void TestBody() override {}

  void cut_at_random() {
    const std::size_t surely_near = random_.below(MachineCount);
    Machines near;
    for (std::size_t machine = 0; machine < MachineCount; ++machine)
      (machine == surely_near || random_.below(5) < 2 ? near : far_).insert(machine);
    for (const std::size_t machine : near) near_[machine] = machine;
    this->part(near, far_);
    story_.push_back(fmt::format("{} are cut off", far_));
  }

  void change_something() {
    const std::size_t machine = random_.below(file_.machines.size());
    const std::size_t heir = random_.pick(near_).first;
    const std::uint64_t kind = random_.below(7);
    MachineEntry& entry = file_.machines[machine];
    const bool is_far = !near_.contains(machine);
    if (entry.retired) return;
    if (kind == 0) {
      file_ = with_machines(file_, file_.machines.size() + 1);
      start("add", file_.machines.size() - 1);
    } else if (kind <= 2 && is_far) {
      if (may_replace(machine)) start("replace", machine);
    } else if (kind == 3 && !is_far) {
      this->power_off({near_[machine]});
      this->boot(near_[machine]);
      tell("reboot", machine);
    } else if (kind == 4 && file_.workers[0].machine != heir) {
      file_ = with_move(file_, 0, heir);
      tell("move w0 to", heir);
    } else if (entry.witness && Witnesses(file_).all().size() == 1) {
      return;
    } else if (kind == 5 && is_far) {
      file_ = with_retirements(file_, {machine}, heir);
      tell("retire", machine);
    } else if (entry.witness == is_far) {
      entry.witness = !is_far;
      tell(is_far ? "retire witness" : "add witness", machine);
    }
  }

  // Promise 8 covers two lost disks, unless they are most of the witnesses.
  bool may_replace(std::size_t machine) {
    const std::size_t witnesses = replaced_witnesses_ + (machine < WitnessCount ? 1 : 0);
    if (replaced_ == 2 || 2 * witnesses > WitnessCount) return false;
    ++replaced_;
    replaced_witnesses_ = witnesses;
    return true;
  }

  void start(std::string_view what, std::size_t machine) {
    Computer& computer = this->rig.add_computer(static_cast<MachineId>(machine), file_);
    this->part({computer.index()}, far_);
    EXPECT_TRUE(computer.start_agent());
    near_[machine] = computer.index();
    tell(what, machine);
  }

  void tell(std::string_view what, std::size_t machine) {
    story_.push_back(
        fmt::format("{} m{} at {} s", what, machine, this->rig.timeline.now() / kSecond));
    for (const auto& [id, computer] : near_) this->give(file_, {computer});
  }

  Stamp save_on(std::size_t computer) {
    if (!this->opens_on(0, computer, 10 * kSecond)) return {};
    const Stamp stamp = this->publish(0, "second");
    if (!this->is_copied_within(0, 15 * kSecond)) return {};
    this->rig.run_for(random_.pick({Time{0}, 3 * kSecond}));
    return stamp;
  }

  Random& random_;
  Fleet file_ = SplitFleet::first_file();
  Machines far_;
  std::map<std::size_t, std::size_t> near_;  // Each machine's computer on the operator's side.
  std::size_t replaced_ = 0;
  std::size_t replaced_witnesses_ = 0;
  std::vector<std::string> story_;
};

template <std::size_t MachineCount, std::size_t WitnessCount>
bool split_fleet(Random& random) {
  return SplitFleet<MachineCount, WitnessCount>(random).run();
}

TEST(SplitFleets, NeitherSideDeniesWhatTheOtherHasSaved) {
  unsigned long first = 1;
  unsigned long count = 300;
  if (const char* seeds = std::getenv("HEARSAY_SPLITS")) {
    char comma = 0;
    ASSERT_TRUE(std::istringstream(seeds) >> first >> comma >> count);
  }
  std::size_t saves = 0;
  for (std::uint64_t seed = first; seed < first + count; ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    Random random(seed);
    saves += random.pick<bool (*)(Random&)>(
        {split_fleet<3, 3>, split_fleet<4, 4>, split_fleet<5, 1>, split_fleet<5, 3>,
         split_fleet<5, 5>, split_fleet<6, 5>, split_fleet<7, 3>, split_fleet<7, 5>,
         split_fleet<9, 5>})(random);
  }
  EXPECT_GE(saves, count / 4) << "too few runs saved anything to deny";
}

}  // namespace
}  // namespace hearsay::sim
