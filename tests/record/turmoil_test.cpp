// Random histories of the keepers alone, which lose just as many disks as the record survives.
// HEARSAY_SEEDS="FIRST COUNT" runs others, and traces a single one.
#include <gtest/gtest.h>

#include <sstream>

#include "record/chamber.hpp"
#include "sim/world/site.hpp"

namespace hearsay::sim {
namespace {

Fleet draw_fleet(Random& random) {
  Fleet fleet = make_fleet(random.pick({2, 3, 3, 4, 5, 5, 5, 6, 8}), 4);
  for (MachineEntry& machine : fleet.machines) {
    machine.zone = random.pick({"a", "b", "c"});
    if (machine.id != 0 && random.one_in(5)) machine.witness = !machine.witness;
  }
  return fleet;
}

RecordTuning draw_record_tuning(Random& random) {
  return {.entry_gap = random.spread(1, 20) * kMillisecond,
          .piece_bytes = static_cast<std::size_t>(random.spread(64, 16 << 10)),
          .tail_bytes = static_cast<std::size_t>(random.spread(256, 128 << 10)),
          .witness_absence = random.spread(100, 5000) * kMillisecond};
}

class Turmoil {
 public:
  Turmoil(std::uint64_t seed, Fleet fleet, const RecordTuning& tuning, bool tracing)
      : chamber_(std::move(fleet), seed, tuning) {
    timeline_.tracing = tracing;
  }

  void run(bool has_blackouts) {
    chamber_.longest_delay = random_.spread(1, 400) * kMillisecond;
    chamber_.loss_percent = random_.pick({0, 0, 2, 20});
    const Time gap = random_.spread(10, 400) * kMillisecond;
    while (timeline_.now() < 15 * kSecond) {
      timeline_.run_for(random_.between(0, gap));
      Member& member = random_.pick(chamber_.members);
      random_.one_in(3) ? strike(member) : use(member);
      if (has_blackouts && random_.one_in(40)) black_out();
      note_if_repaired();
    }
    heal();
    if (!chamber_.chronicle.binds()) return;
    if (!chamber_.settle() || !chamber_.confirms_latest(0) ||
        chamber_.propose(0, NoChange()).kind != ChangeOutcome::Kind::made || !chamber_.settle()) {
      for (const Member& one : chamber_.members) {
        if (!one.runs()) continue;
        timeline_.trace("c{} has entry {}; named: {}; regressed: {}", one.index, one.record().entry,
                        one.keeper->is_named(), one.keeper->has_regressed());
      }
      violate("no progress", "the record is stuck at entry {}", chronicle_.latest());
    }
    for (const auto& [name, is_made] : outcomes_) {
      if ((chamber_[0].record().workers.find(name) != nullptr) != is_made)
        violate("outcome", "the record disagrees with what the proposer of {} was told", name);
    }
  }

 private:
  // Each name is proposed once, so only a repeat of its own proposal could find it taken.
  void use(Member& member) {
    member.start();
    const Time deadline = timeline_.now() + random_.spread(10, 5000) * kMillisecond;
    member.wake();
    if (random_.one_in(2))
      return member.asked.push_back({member.keeper->ask_if_latest(deadline), chronicle_.latest()});
    if (const RecordedMachine* self = member.record().machines.find(member.self());
        self != nullptr && random_.one_in(20)) {
      EditMachine edit{self->revision, self->as_listed()};
      edit.machine.witness = !self->witness;
      return member.keeper->propose(edit, deadline, {});
    }
    const WorkerEntry worker = make_worker(++names_, member.self());
    member.keeper->propose(AddWorker{worker, true}, deadline, [=, this](const ChangeOutcome& end) {
      if (end.kind == ChangeOutcome::Kind::unknown) return;
      outcomes_[worker.name] = end.kind == ChangeOutcome::Kind::made;
    });
  }

  void strike(Member& member) {
    Member& other = random_.pick(chamber_.members);
    switch (random_.below(12)) {
      case 0:
        return member.kill();
      case 1:
        member.lose_power();
        return random_.one_in(2) ? member.start() : void();
      case 2:
      case 3:
        return lose_disk(member);
      case 4:
        for (const Member& any : chamber_.members) chamber_.cut(member, any, true);
        return;
      case 5:
      case 6:
        return split();
      case 7:
        member.overlooked.insert(random_.one_in(2) ? 0 : other.self());
        return;
      case 8:
        member.disk_latency = random_.spread(1, 300) * kMillisecond;
        member.is_disk_failing = random_.one_in(3);
        return;
      case 9:
        return chamber_.cut(member, other);
      default:
        return mend();
    }
  }

  void black_out() {
    for (Member& member : chamber_.members) member.lose_power();
    for (int count = 0; count < 2; ++count) lose_disk(random_.pick(chamber_.members));
    for (Member& member : chamber_.members) {
      if (!random_.one_in(5)) member.start();
    }
  }

  void split() {
    std::vector<std::size_t> side;
    for (const Member& member : chamber_.members) {
      if (random_.one_in(2)) side.push_back(member.index);
    }
    timeline_.trace("{} are cut off", fmt::join(side, " "));
    chamber_.heal();
    chamber_.isolate(side);
  }

  void lose_disk(Member& member) {
    const bool may_lose = chronicle_.latest() != 0 || chamber_.file.machines.size() > 3;
    if (!may_lose || !chronicle_.survives_loss_of(member.self())) return;
    const bool clones = random_.one_in(3) && chamber_.members.size() < 12;
    timeline_.trace("c{} {}", member.index, clones ? "is cloned" : "gets an old disk");
    if (clones) return chamber_.clone(member).start();
    // The run folder may outlast the disk.
    random_.one_in(2) ? member.kill() : member.lose_power();
    const auto& backups = member.disk.backups();
    const auto age = static_cast<std::size_t>(random_.spread(1, std::ssize(backups)));
    member.disk.restore(backups[random_.one_in(3) ? 0 : backups.size() - age]);
    if (random_.one_in(2)) split();
    member.start();
  }

  void mend() {
    timeline_.trace("all is mended");
    chamber_.heal();
    for (Member& member : chamber_.members) {
      member.overlooked.clear();
      member.is_disk_failing = false;
      member.disk_latency = 2 * kMillisecond;
    }
  }

  void note_if_repaired() {
    const auto has_latest = [&](const Member& member) {
      return member.runs() && chronicle_.synced_on(member.disk) == chronicle_.latest();
    };
    if (chamber_.members.size() == chamber_.file.machines.size() && chamber_.is_settled() &&
        std::ranges::all_of(chamber_.members, has_latest))
      chronicle_.note_repaired();
  }

  // An original that its clone has replaced boots again, however late that is decided.
  void keep_restarting() {
    for (std::size_t index = 0; index < chamber_.file.machines.size(); ++index)
      chamber_[index].start();
    timeline_.after(kSecond, [this] { keep_restarting(); });
  }

  void heal() {
    chamber_.longest_delay = kMillisecond;
    chamber_.loss_percent = 0;
    const std::size_t machines = chamber_.file.machines.size();
    for (Member& member : chamber_.members)
      member.index < machines ? member.start() : member.lose_power();
    mend();
    keep_restarting();
    timeline_.run_for(3 * kSecond);
  }

  Chamber chamber_;
  Timeline& timeline_ = chamber_.timeline;
  Random& random_ = timeline_.random;
  Chronicle& chronicle_ = chamber_.chronicle;
  std::size_t names_ = 100;
  std::map<std::string, bool> outcomes_;
};

void run_seeds(std::uint64_t count, const std::function<Fleet(Random&)>& draw, bool has_blackouts) {
  std::uint64_t first = 1;
#ifdef HEARSAY_SANITIZED
  count /= 30;
#endif
  if (const char* seeds = std::getenv("HEARSAY_SEEDS")) std::istringstream(seeds) >> first >> count;
  for (std::uint64_t seed = first; seed < first + count; ++seed) {
    try {
      Random random(~seed);
      const Fleet fleet = draw(random);
      Turmoil(seed, fleet, draw_record_tuning(random), count == 1).run(has_blackouts);
    } catch (const Violation& violation) {
      FAIL() << "seed " << seed << ": " << violation.check << ": " << violation.what();
    }
  }
}

TEST(RecordTurmoil, LeavesOneHistoryAndGoesOn) { run_seeds(1500, draw_fleet, false); }

TEST(RecordTurmoil, SoDoBlackoutsAmongManyWitnesses) {
  const auto draw = [](Random& random) {
    Fleet fleet = make_fleet(random.pick({6, 6, 7, 7, 8}), 4);
    for (MachineEntry& machine : fleet.machines) machine.witness = true;
    return fleet;
  };
  run_seeds(300, draw, true);
}

}  // namespace
}  // namespace hearsay::sim
