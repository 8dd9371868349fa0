// Saved state is followed by its worker's name and its bytes, while a recovery from a stale record
// gives ids and names to others, and the machines that knew better come back amid crashes.
#include <cstdlib>
#include <numeric>
#include <sstream>

#include "sim/joined_fixture.hpp"
#include "sim/world/log_rules.hpp"

namespace hearsay::sim::yielded_ids_test {
namespace {

// HEARSAY_RECOVERIES=FIRST,COUNT runs other seeds.
std::vector<std::uint64_t> recovery_seeds() {
  std::uint64_t first = 1;
  std::uint64_t count = 6;
  // NOLINTNEXTLINE(concurrency-mt-unsafe): the tests have one thread.
  if (const char* range = std::getenv("HEARSAY_RECOVERIES")) {
    char comma = 0;
    std::istringstream(range) >> first >> comma >> count;
  }
  std::vector<std::uint64_t> seeds(count);
  std::iota(seeds.begin(), seeds.end(), first);
  return seeds;
}

bool has_on_disk(const Computer& computer, const std::string& text) {
  const auto stands_for_it = [&](const CopyScan::Copy& copy) {
    return as_text(*state_of(computer, *copy.head)) == text &&
           has_synced_pages(computer, copy.label.owner, *copy.head);
  };
  if (std::ranges::any_of(synced_heads(computer), stands_for_it)) return true;
  return std::ranges::any_of(computer.disk.copies.synced(), [&](const CopyFile::Block& block) {
    return block && as_text(Bytes(*block).first(256)).find(text) != std::string_view::npos;
  });
}

class RecoveringAtRandom : public JoinedAmong<7>,
                           public testing::WithParamInterface<std::uint64_t> {
 protected:
  void SetUp() override {
    for (Computer& computer : rig.computers) {
      computer.tuning.record.id_rest = 500 * kMillisecond;
      computer.on_exit = [this, &computer](const std::optional<Error>& failure) {
        // That is how an agent gives up a run folder that has an id under another name.
        EXPECT_TRUE(!failure || failure->code == Errc::no_agent) << failure->message();
        start_soon(computer);
      };
    }
    Saved::SetUp();
    rig.workers.clear();
    watch_disks();
  }

  void start_soon(Computer& computer) {
    rig.timeline.after(random.spread(1, 500) * kMillisecond, [&computer] {
      if (!computer.station.powered || computer.agent() != nullptr) return;
      EXPECT_TRUE(computer.start_agent());
    });
  }

  // No disk is ever lost.
  void watch_disks() {
    for (const auto& job : saved) {
      const auto has_any = [&](const Computer& computer) {
        return std::ranges::any_of(job.second, std::bind_front(has_on_disk, std::cref(computer)));
      };
      const auto disks = std::ranges::count_if(rig.computers, has_any);
      ASSERT_GE(disks, kSetSize) << job.first << " is dropped at " << seconds(rig.timeline.now());
    }
    rig.timeline.after(50 * kMillisecond, [this] { watch_disks(); });
  }

  // Null unless it can join and open there within a few seconds.
  std::unique_ptr<WorkerProcess> open(Computer& computer, const std::string& name) {
    if (!computer.serving()) return nullptr;
    const auto board = computer.state_file;
    const Desks desks{board->base(), computer.view()->header->geometry.state};
    std::ignore = Application::post(desks.header().applications, {Wish::join, FixedText<64>(name)},
                                    computer.now());
    computer.wake_agent();
    const auto entry_here = [&] {
      const WorkerEntry* entry = computer.in_force().worker(name);
      if (entry == nullptr || entry->retired || entry->machine != computer.machine())
        return static_cast<const WorkerEntry*>(nullptr);
      const Latch<Permit>* permit = computer.view() ? computer.view()->permit(entry->id) : nullptr;
      return permit != nullptr && permit->load().hosted ? entry : nullptr;
    };
    if (!rig.run_until(entry_here, 2 * kSecond)) return nullptr;
    auto process = std::make_unique<WorkerProcess>(computer, entry_here()->id);
    if (!rig.run_until([&] { return process->try_open(); }, kSecond)) return nullptr;
    return process;
  }

  // It joins, or moves, publishes once, and ends.
  void run_job(std::size_t machine, const std::string& name) {
    Computer& computer = rig.computers[machine];
    const std::unique_ptr<WorkerProcess> process = open(computer, name);
    if (!process) return;
    Endpoint& endpoint = process->endpoint();
    const std::string text = fmt::format("<{} of {}>", ++versions_made, name);
    const Result<Stamp> stamp = endpoint.publish(as_bytes(text), computer.now());
    if (!stamp) return;
    process->ring_if_needed();
    if (saved.contains(name)) saved[name].push_back(text);
    const bool is_saved =
        rig.run_until([&] { return endpoint.state().is_copied(*stamp); }, kSecond);
    rig.timeline.trace("{} as {:#x} on c{} is {}", text, endpoint.public_id(), machine,
                       is_saved ? "saved" : "not saved");
    if (is_saved) saved[name] = {text};
    endpoint.begin_close();
    endpoint.finish_close();
  }

  void run_jobs(const std::vector<std::size_t>& machines, std::uint64_t count) {
    for (; count > 0; --count) {
      const bool is_new = saved.empty() || !random.one_in(3);
      run_job(random.pick(machines),
              is_new ? fmt::format("job{}", ++names_used) : random.pick(saved).first);
    }
  }

  void retire_one(std::size_t machine) {
    if (saved.empty()) return;
    const std::string name = saved.extract(random.pick(saved).first).key();
    rig.timeline.trace("{} is to retire", name);
    const RecordedWorker& entry = *record_of(machine).workers.find(name);
    make(machine, RetireWorker{entry.id, entry.revision, entry.set.term}, 2 * kSecond);
  }

  void crash(std::size_t machine) {
    Computer& computer = rig.computers[machine];
    if (random.one_in(2)) {
      computer.kill_agent();
    } else {
      computer.power_off();
      computer.power_on();
    }
    start_soon(computer);
  }

  void expect_all_saved_state() {
    for (const auto& [name, versions] : saved) {
      for (const Computer& asker : rig.computers) {
        const WorkerEntry* worker = asker.in_force().worker(name);
        ASSERT_TRUE(worker != nullptr && !worker->retired) << name << " is gone";
        const State state = fetch(asker.index(), worker->id);
        ASSERT_FALSE(state.out_of_reach || state.newer.known()) << name << " is unsure";
        ASSERT_EQ(std::ranges::count(versions, as_text(state.bytes)), 1)
            << name << " has \"" << as_text(state.bytes) << "\", and saved " << versions[0];
      }
    }
  }

  Random random{GetParam()};
  // By name: the last version that was saved, and all that were published since.
  std::map<std::string, std::vector<std::string>> saved;
  int names_used = 0;
  int versions_made = 0;
};

TEST_P(RecoveringAtRandom, EveryWorkerKeepsItsOwnSavedState) {
  std::vector<std::size_t> knowers{0, 1, 2, 3, 4, 5, 6};
  run_jobs(knowers, random.below(4));
  // One or two witnesses, and up to two others, miss what follows.
  std::vector<std::size_t> rest;
  const auto leave_out = [&](std::size_t place) {
    rest.push_back(knowers[place]);
    knowers.erase(knowers.begin() + static_cast<std::ptrdiff_t>(place));
  };
  for (auto count = random.between(1, 2); count > 0; --count) leave_out(knowers.size() - 1);
  for (std::size_t left = 5, count = 1 + random.below(2); count > 0; --count)
    leave_out(random.below(left--));
  power_off({rest.begin(), rest.end()});
  rig.run_for(3 * kSecond);
  run_jobs(knowers, 1 + random.below(3));
  if (random.one_in(2)) retire_one(knowers[0]);
  run_jobs(knowers, 1 + random.below(3));

  power_off({knowers.begin(), knowers.end()});
  for (const std::size_t machine : rest) boot(machine);
  rig.run_for(3 * kSecond);
  recover_on(random.pick(rest));
  rig.run_for(3 * kSecond);
  run_jobs(rest, 1 + random.below(4));

  while (!knowers.empty()) {
    leave_out(random.below(knowers.size()));
    boot(rest.back());
    for (auto count = random.below(3); count > 0; --count) {
      rig.run_for(random.spread(kMillisecond, 2 * kSecond));
      random.one_in(2) ? crash(random.pick(rest)) : run_jobs(rest, 1);
    }
  }
  rig.run_for(15 * kSecond);
  ASSERT_FALSE(saved.empty());
  expect_all_saved_state();
}
INSTANTIATE_TEST_SUITE_P(Seed, RecoveringAtRandom, testing::ValuesIn(recovery_seeds()));

}  // namespace
}  // namespace hearsay::sim::yielded_ids_test
