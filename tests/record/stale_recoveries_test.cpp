// Random recoveries from a record that is behind, with joins, moves and crashes all the way.
#include "record/settled.hpp"

namespace hearsay::sim {
namespace {

class StaleRun {
 public:
  explicit StaleRun(std::uint64_t seed) : fleet_(make_fleet(5, 1), seed) {}

  void run() {
    ASSERT_TRUE(fleet_.settle());
    fleet_.timeline.run_for(kSecond);
    change_workers(2, "old", true);
    Indices survivors{0, 1};
    for (const std::size_t index : survivors) fleet_[index].lose_power();
    change_workers(2, "old", true);
    if (random_.one_in(2)) {
      // Machine 1 comes back in its place, so that machine 4 is left with a middling record.
      fleet_[1].start();
      ASSERT_TRUE(fleet_.settle());
      fleet_[4].lose_power();
      change_workers(2, "old", true);
      fleet_[1].lose_power();
      survivors = {0};
    }
    fleet_.timeline.run_for(kSecond);
    const FleetRecord lost = fleet_[2].record();
    for (const std::size_t index : {2, 3, 4}) fleet_[index].lose_power();
    for (const std::size_t index : survivors) fleet_[index].start();
    for (auto count = 1 + random_.below(2); count != 0; --count) {
      fleet_.timeline.run_for(kSecond);
      ASSERT_TRUE(fleet_[0].keeper->recover());
      fleet_.timeline.run_for(kSecond);
      change_workers(0, "new", true);
      change_workers(0, "old", false);
    }
    for (int step = 0; step < 20; ++step) shake();
    for (Member& member : fleet_.members) member.start();
    fleet_.timeline.run_for(20 * kSecond);
    check(lost);
  }

 private:
  // As a registrar would.
  RecordChange draw_change(const FleetRecord& record, const std::string& stem, bool may_retire) {
    const std::string name = stem + std::to_string(random_.below(5));
    const auto machine = static_cast<MachineId>(random_.below(5));
    const RecordedWorker* worker = record.workers.find(name);
    if (random_.one_in(4)) return RestIds{record.entry};
    if (worker == nullptr || worker->retired)
      return AddWorker{{.joined = true, .name = name, .machine = machine}, true};
    if (may_retire && random_.one_in(2))
      return RetireWorker{worker->id, worker->revision, worker->set.term};
    EditWorker move{worker->revision, worker->as_listed(), true};
    move.worker.machine = machine;
    ++move.worker.moves;
    return move;
  }

  void change_workers(std::size_t by, const std::string& stem, bool may_retire) {
    for (auto count = random_.below(25); count != 0; --count)
      fleet_.propose(by, draw_change(fleet_[by].record(), stem, may_retire));
  }

  void shake() {
    Member& member = fleet_[random_.below(5)];
    if (!member.runs()) {
      member.start();
    } else if (random_.one_in(2)) {
      random_.one_in(2) ? member.kill() : member.lose_power();
    } else {
      const bool is_new = random_.one_in(2);
      member.keeper->propose(draw_change(member.record(), is_new ? "new" : "old", is_new),
                             fleet_.timeline.now() + kSecond, {});
    }
    fleet_.timeline.run_for(random_.spread(kMillisecond, kSecond));
  }

  void check(const FleetRecord& lost) {
    ASSERT_TRUE(fleet_.is_settled());
    const FleetRecord& record = fleet_[0].record();
    EXPECT_FALSE(record.awaits_lost_changes());
    for (const RecordedWorker& worker : lost.workers) {
      if (worker.retired) continue;
      const RecordedWorker* back = record.workers.find(worker.name);
      ASSERT_TRUE(back != nullptr && !back->retired) << worker.name << " is lost";
      ASSERT_EQ(back->owner, worker.owner) << worker.name << " has lost its copies";
      ASSERT_LE(back->first_moves, worker.first_moves) << worker.name << "'s copies are bygone";
      ASSERT_GE(back->moves, worker.moves + (back->machine != worker.machine ? 1 : 0))
          << worker.name << " could start below what it has saved";
    }
    const EntryNumber last = record.entry;
    fleet_.timeline.run_for(3 * kSecond);
    EXPECT_EQ(record.entry, last) << "the record comes to rest";
  }

  Chamber fleet_;
  Random& random_ = fleet_.timeline.random;
};

TEST(StaleRecoveries, LoseNoWorkerAndNoMove) {
#ifdef HEARSAY_SANITIZED
  constexpr std::uint64_t kSeeds = 50;
#else
  constexpr std::uint64_t kSeeds = 2000;
#endif
  for (std::uint64_t seed = 1; seed <= kSeeds && !HasFailure(); ++seed) {
    SCOPED_TRACE("seed " + std::to_string(seed));
    StaleRun(seed).run();
  }
}

}  // namespace
}  // namespace hearsay::sim
