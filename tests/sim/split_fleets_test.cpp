// Operators on both sides of a cut take the other for dead, and mend the fleet in any order.
// `HEARSAY_SPLITS=FIRST,COUNT` runs other seeds.
#include <fmt/ranges.h>

#include <ranges>
#include <sstream>

#include "protocol/epochs/witnesses.hpp"
#include "sim/changing_fixture.hpp"

namespace hearsay::sim::split_fleets_test {
namespace {

template <std::size_t MachineCount, std::size_t WitnessCount>
class SplitFleet final : public SavedAmong<MachineCount, WitnessCount> {
 public:
  explicit SplitFleet(Random& random) : random_(random) {}

  // Says whether some version was saved after the cut.
  bool run() {
    Saved::SetUp();
    const Stamp first = this->publish_and_wait(0, "first");
    cut_at_random();
    // How many of four changes are made on the side that does not save.
    const std::uint64_t elsewhere = random_.below(4);
    for (auto left = random_.between(1, 16); left != 0; --left) {
      change_something(sides_[random_.below(4) < elsewhere ? 1 : 0]);
      this->rig.run_for(random_.pick({Time{0}, kSecond, 6 * kSecond}));
      // Long enough for the record to replace the witnesses beyond the cut.
      if (random_.one_in(32)) this->rig.run_for(70 * kSecond);
    }
    const Stamp saved = save_on(sides_[0]);
    SCOPED_TRACE(fmt::format("{} machines, {} witnesses: {}", MachineCount, WitnessCount,
                             fmt::join(story_, ", ")));
    for (const Computer& asker : this->rig.computers) {
      if (asker.serving()) this->expect_not_denied(asker.index(), 0, std::max(first, saved));
    }
    return saved.known();
  }

 private:
  struct Side {
    std::string_view name;
    Fleet file = SplitFleet::first_file();
    std::map<std::size_t, std::size_t> computers{};  // By machine.
  };

  void TestBody() override {}

  Machines computers_beyond(const Side& side) {
    const auto all = std::views::values(sides_[&side == sides_.data() ? 1 : 0].computers);
    return {all.begin(), all.end()};
  }

  // Halves are the hardest case, so there are more of them than chance would give.
  void cut_at_random() {
    const std::size_t count = random_.below(2) == 0 ? (MachineCount + random_.below(2)) / 2
                                                    : random_.between(1, MachineCount - 1);
    while (sides_[0].computers.size() < count) {
      const std::size_t machine = random_.below(MachineCount);
      sides_[0].computers[machine] = machine;
    }
    for (std::size_t machine = 0; machine < MachineCount; ++machine) {
      if (!sides_[0].computers.contains(machine)) sides_[1].computers[machine] = machine;
    }
    this->part(computers_beyond(sides_[0]), computers_beyond(sides_[1]));
    story_.push_back(fmt::format("{} are far", computers_beyond(sides_[0])));
  }

  void change_something(Side& side) {
    Fleet& file = side.file;
    const std::size_t machine = random_.below(3) == 0 ? 0 : random_.below(file.machines.size());
    const std::size_t heir = random_.pick(side.computers).first;
    const std::uint64_t kind = random_.below(8);
    MachineEntry& entry = file.machines[machine];
    const bool is_beyond = !side.computers.contains(machine);
    if (entry.retired) {
      if (entry.written_off || !may_give_up(machine)) return;
      entry.written_off = true;
      tell(side, "write off", machine);
    } else if (kind == 0) {
      file = with_machines(file, file.machines.size() + 1);
      start(side, "add", file.machines.size() - 1);
    } else if (kind <= 2 && is_beyond) {
      if (may_give_up(machine)) start(side, "replace", machine);
    } else if (kind == 3 && !is_beyond) {
      this->power_off({side.computers[machine]});
      this->boot(side.computers[machine]);
      tell(side, "reboot", machine);
    } else if (kind == 4 && file.workers[0].machine != heir) {
      file = with_move(file, 0, heir);
      tell(side, "move w0 to", heir);
    } else if (entry.witness && Witnesses(file).all().size() == 1) {
      return;
    } else if (kind <= 6 && is_beyond) {
      file = with_retirements(file, {machine}, heir);
      file.machines[machine].written_off = random_.below(3) == 0 && may_give_up(machine);
      tell(side, file.machines[machine].written_off ? "retire and write off" : "retire", machine);
    } else if (entry.witness == is_beyond) {
      entry.witness = !is_beyond;
      tell(side, is_beyond ? "retire witness" : "add witness", machine);
    }
  }

  // Promise 8 covers two lost disks, unless they are most of the witnesses.
  bool may_give_up(std::size_t machine) {
    const std::size_t witnesses = lost_witnesses_ + (machine < WitnessCount ? 1 : 0);
    if (lost_ == 2 || 2 * witnesses > WitnessCount) return false;
    ++lost_;
    lost_witnesses_ = witnesses;
    return true;
  }

  void start(Side& side, std::string_view what, std::size_t machine) {
    Computer& computer = this->rig.add_computer(static_cast<MachineId>(machine), side.file);
    this->part({computer.index()}, computers_beyond(side));
    EXPECT_TRUE(computer.start_agent());
    side.computers[machine] = computer.index();
    tell(side, what, machine);
  }

  void tell(Side& side, std::string_view what, std::size_t machine) {
    story_.push_back(fmt::format("{}: {} m{} at {} s", side.name, what, machine,
                                 this->rig.timeline.now() / kSecond));
    // Each side states that the other is off, or no move across the cut would take effect.
    side.file.workers[0].takes_over = side.file.workers[0].moves != 0;
    for (const auto& [id, computer] : side.computers) this->give(side.file, {computer});
  }

  // Nothing if the worker's machine is not on that side.
  Stamp save_on(const Side& side) {
    const auto home = side.computers.find(side.file.workers[0].machine);
    if (home == side.computers.end() || !this->opens_on(0, home->second, 10 * kSecond)) return {};
    const Stamp stamp = this->publish(0, "second");
    if (!this->is_copied_within(0, 15 * kSecond)) return {};
    this->rig.run_for(random_.pick({Time{0}, 3 * kSecond}));
    return stamp;
  }

  Random& random_;
  std::array<Side, 2> sides_{Side{"near"}, Side{"far"}};
  std::size_t lost_ = 0;
  std::size_t lost_witnesses_ = 0;
  std::vector<std::string> story_;
};

template <std::size_t MachineCount, std::size_t WitnessCount>
bool split_fleet(Random& random) {
  return SplitFleet<MachineCount, WitnessCount>(random).run();
}

// Each part takes its share of the seeds.
constexpr unsigned long kParts = 5;
class SplitFleets : public testing::TestWithParam<unsigned long> {};
INSTANTIATE_TEST_SUITE_P(, SplitFleets, testing::Range(0UL, kParts));

TEST_P(SplitFleets, NeitherSideDeniesWhatTheOtherHasSaved) {
  unsigned long first = 1;
  unsigned long count = 300;
  if (const char* seeds = std::getenv("HEARSAY_SPLITS")) {
    char comma = 0;
    ASSERT_TRUE(std::istringstream(seeds) >> first >> comma >> count);
  }
  std::size_t saves = 0;
  for (std::uint64_t seed = first + GetParam(); seed < first + count; seed += kParts) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    Random random(seed);
    saves += random.pick<bool (*)(Random&)>(
        {split_fleet<3, 3>, split_fleet<4, 3>, split_fleet<4, 4>, split_fleet<5, 1>,
         split_fleet<5, 3>, split_fleet<5, 5>, split_fleet<6, 4>, split_fleet<6, 5>,
         split_fleet<7, 3>, split_fleet<7, 5>, split_fleet<9, 5>})(random);
  }
  EXPECT_GE(saves, count / kParts / 4) << "too few runs saved anything to deny";
}

}  // namespace
}  // namespace hearsay::sim::split_fleets_test
