// Three workers keep logs in tiny files, beside one that publishes, while faults strike at random.
// HEARSAY_LOGS=FIRST,COUNT picks other seeds.
#include "sim/log_fixture.hpp"

namespace hearsay::sim::logs_at_random_test {
namespace {

constexpr std::size_t kComputers = 5;
constexpr WorkerId kAuthors = 3;
constexpr WorkerId kPublisher = kAuthors;

// It resumes only from a sure fetch, and starts again if its commits are not being saved.
struct Program {
  std::unique_ptr<FetchProcess> fetch;
  std::unique_ptr<LogAuthor> log;
  std::map<Stamp, Commit> commits;
  Stamp saved;
  Stamp saved_before_fetch;
  Time progress_at = 0;
};

class Trial {
 public:
  explicit Trial(std::uint64_t seed) : fleet_(first_fleet()), rig_(fleet_) {
    random_ = Random(seed);
    rig_.timeline.tracing = std::getenv("HEARSAY_TRACE") != nullptr;
    const LogTuning tuning{.file_pages = random_.pick({1U, 2U, 5U, 16U}),
                           .most_stretch_pages = random_.pick({1U, 3U, 16U}),
                           .linger = random_.pick({Time{0}, kSecond / 10, kSecond}),
                           .review_gap = random_.pick({10, 100}) * kMillisecond,
                           .list_gap = kSecond};
    for (Computer& computer : rig_.computers) {
      computer.tuning.logs = tuning;
      computer.disk.latency = random_.spread(kMillisecond / 2, 10 * kMillisecond);
      computer.on_exit = [](const std::optional<Error>& failure) {
        if (failure) violate("agent failed", "{}", failure->message());
      };
    }
  }

  void run() {
    if (!rig_.boot()) violate("no progress", "the fleet did not start");
    for (int left = 25; left != 0; --left) {
      work_for(random_.spread(5 * kMillisecond, kSecond));
      strike();
    }
    work_for(2 * kLongestFault);
    is_healed_ = true;
    for (WorkerId id = 0; id < kAuthors; ++id) {
      if (programs_[id].log) commit(id);
    }
    const auto has_saved_anew = [&, since = now()](const Program& one) {
      return one.log && one.progress_at > since && one.saved == one.commits.rbegin()->first;
    };
    for (const Time end = now() + 30 * kSecond; !std::ranges::all_of(programs_, has_saved_anew);) {
      if (now() > end) violate("unsaved log", "after the heal, a worker cannot resume and save");
      work_for(100 * kMillisecond);
    }
    if (!rig_.run_until([&] { return !what_is_unsettled(); }, 30 * kSecond, kSecond))
      violate("log copies", "{}", *what_is_unsettled());
  }

  std::uint64_t saves = 0;
  std::uint64_t resumes = 0;

 private:
  static constexpr Time kLongestFault = 3 * kSecond;

  static Fleet first_fleet() {
    return with_witnesses(make_fleet(kComputers, kAuthors + 1), {0, 1, 2, 3, 4});
  }
  [[nodiscard]] Time now() const { return rig_.timeline.now(); }
  [[nodiscard]] Owner owner(WorkerId id) const { return owner_of(fleet_.workers[id]); }
  Computer& home_of(WorkerId id) { return rig_.computers[fleet_.workers[id].machine]; }

  void work_for(Time duration) {
    const auto step = [&] {
      for (Computer& computer : rig_.computers) {
        if (computer.station.powered && computer.agent() == nullptr && random_.one_in(20) &&
            !computer.start_agent())
          violate("agent failed", "c{} cannot start", computer.index());
      }
      for (WorkerId id = 0; id <= kPublisher; ++id) work(id);
      return false;
    };
    rig_.run_until(step, duration, 3 * kMillisecond);
  }

  void end_process(WorkerId id) {
    if (id != kPublisher) {
      programs_[id].log.reset();
      programs_[id].fetch.reset();
    }
    rig_.workers[id].reset();
  }

  void work(WorkerId id) {
    std::unique_ptr<WorkerProcess>& process = rig_.workers[id];
    if (!process && home_of(id).serving())
      process = std::make_unique<WorkerProcess>(home_of(id), id);
    if (!process || !process->try_open()) return;
    if (id == kPublisher) {
      if (!random_.one_in(10)) return;
      const std::string state = text_of(random_.next(), random_.spread(1, 3 * kPageBytes));
      std::ignore = process->endpoint().publish(as_bytes(state), process->computer().now());
      return process->ring_if_needed();
    }
    Program& program = programs_[id];
    if (!program.log) return resume(id);
    note_saved(id);
    const bool is_all_saved = program.saved == program.commits.rbegin()->first;
    if (!is_all_saved && now() - program.progress_at > 2 * kLongestFault) return end_process(id);
    if (!is_healed_ && random_.one_in(8)) commit(id);
  }

  void commit(WorkerId id) {
    Program& program = programs_[id];
    if (random_.one_in(12)) program.log->trim();
    for (std::uint64_t left = random_.below(4); left != 0; --left)
      program.log->append(text_of(random_.next(), random_.spread(1, 3 * kPageBytes)));
    const Commit made = program.log->commit();
    rig_.timeline.trace("w{} commits {:x}:{}", id, made.stamp.incarnation, made.stamp.event);
    program.commits[made.stamp] = made;
  }

  // A fetch names a head only as `newer`. If it is sure, it awaits no machine.
  void resume(WorkerId id) {
    Program& program = programs_[id];
    if (!program.fetch) {
      program.fetch = std::make_unique<FetchProcess>(rig_.workers[id]->computer(), std::array{id});
      program.saved_before_fetch = program.saved;
    }
    const std::optional<State> state = program.fetch->poll();
    if (!state) return;
    program.fetch.reset();
    if (state->stamp.known()) violate("garbled state", "a fetch gives w{}'s head", id);
    if (state->out_of_reach &&
        (state->obstacle != StateObstacle::set_out_of_reach || !state->awaited.empty()))
      return;
    if (state->newer < program.saved_before_fetch)
      violate("missed state", "a sure fetch denies a saved commit of w{}", id);
    const Commit from = state->newer.known() ? program.commits.at(state->newer) : Commit{};
    std::vector<const Computer*> sources;
    sources.reserve(kComputers);
    for (const Computer& computer : rig_.computers) sources.push_back(&computer);
    std::ranges::rotate(sources, sources.begin() + random_.between(0, kComputers - 1));
    if (!reads_whole(sources, owner(id), from)) return;
    ++resumes;
    program.log =
        std::make_unique<LogAuthor>(*rig_.workers[id], owner(id), random_.next() | 1, from);
    program.progress_at = now();
    if (program.log->runs() > 32) program.log->trim();
    commit(id);
  }

  std::size_t count_copies(WorkerId id, bool counts_harmed) {
    return std::ranges::count_if(rig_.computers, [&](const Computer& computer) {
      return (counts_harmed && harmed_.contains(computer.index())) ||
             has_synced_log(computer, owner(id), programs_[id].saved);
    });
  }

  void note_saved(WorkerId id) {
    Program& program = programs_[id];
    const Stamp copied = rig_.workers[id]->mailbox().header->state.copied.load();
    if (copied <= program.saved) return;
    ++saves;
    program.saved = copied;
    program.progress_at = now();
    require_copies(id);
  }

  void require_copies(WorkerId id) {
    if (programs_[id].saved.known() && count_copies(id, true) < 3)
      violate("unsynced log", "at {}, a saved commit of w{} is not on three disks", seconds(now()),
              id);
  }

  Complaint what_is_unsettled() {
    for (WorkerId id = 0; id < kAuthors; ++id) {
      if (count_copies(id, false) < 3) return fmt::format("w{} is short of copies", id);
    }
    for (const Computer& computer : rig_.computers) {
      std::set<LogFile> named;
      const std::uint32_t file_pages = computer.tuning.logs.file_pages;
      for (const CopyScan::Copy& copy : synced_heads(computer)) {
        for (const NamedPages& one : copy.head->runs) {
          for (PageNumber page = one.first; page < one.end; ++page)
            named.insert({{copy.label.owner, one.run}, page / file_pages});
        }
      }
      // The agent does not know of files that an author left, until it next lists them.
      const auto is_garbage = [&](const auto& one) {
        return !named.contains(one.first) && one.second.is_name_synced;
      };
      if (std::ranges::any_of(computer.disk.logs.files(), is_garbage))
        return fmt::format("c{} keeps a file that no head names", computer.index());
    }
    return std::nullopt;
  }

  void for_a_while(std::function<void()> undo) {
    rig_.timeline.after(random_.spread(10 * kMillisecond, kLongestFault), std::move(undo));
  }
  void raise(int& fault) {
    ++fault;
    for_a_while([&fault] { --fault; });
  }
  void power_cycle(Computer& computer) {
    if (!computer.station.powered) return;
    for (WorkerId id = 0; id <= kPublisher; ++id) {
      if (rig_.workers[id] && &rig_.workers[id]->computer() == &computer) end_process(id);
    }
    computer.power_off();
    for_a_while([&computer] { computer.power_on(); });
  }

  // Two disks may be lost, and one that has been harmed counts as that.
  void harm(Computer& computer) {
    if (harmed_.size() == 2 && !harmed_.contains(computer.index())) return;
    LogFiles& logs = computer.disk.logs;
    if (logs.files().empty()) return;
    harmed_.insert(computer.index());
    const auto& [name, file] = random_.pick(logs.files());
    const std::uint64_t how = random_.below(6);
    rig_.timeline.trace("c{} is harmed in way {}", computer.index(), how);
    if (how == 0) return logs.remove_folder();
    if (how == 1)
      return logs.cut_short(name, static_cast<std::uint32_t>(random_.below(file.pages() + 1)));
    if (how == 2 && computer.station.powered) {
      power_cycle(computer);
      const auto& [copies, pages] = backups_[computer.index()];
      computer.disk.copies.replace(copies);
      return logs.replace(pages);
    }
    if (!file.synced.empty())
      logs.damage(name, static_cast<std::uint32_t>(random_.below(file.synced.size())));
  }

  void move(WorkerId id, const Computer& to) {
    if (&home_of(id) == &to) return;
    end_process(id);
    fleet_ = with_move(fleet_, id, to.index());
    for (Computer& computer : rig_.computers) computer.install(fleet_);
  }

  void strike() {
    for (WorkerId id = 0; id < kAuthors; ++id) require_copies(id);
    Computer& computer = random_.pick(rig_.computers);
    Disk& disk = computer.disk;
    const auto id = static_cast<WorkerId>(random_.below(kAuthors));
    const std::uint64_t fault = random_.below(16);
    rig_.timeline.trace("fault {} strikes c{} or w{}", fault, computer.index(), id);
    switch (fault) {
      case 0:
      case 1:
        return end_process(id);
      case 2:
        return computer.kill_agent();
      case 3:
      case 4:
        if (computer.agent() != nullptr)
          computer.agent()->doom(static_cast<int>(random_.spread(1, 200)));
        return;
      case 5:
        return power_cycle(computer);
      case 6:
        for (Computer& one : rig_.computers) power_cycle(one);
        return;
      case 7:
        return raise(random_.one_in(3) ? disk.copies.unreadable : disk.logs.unreadable);
      case 8:
        return raise(disk.logs.failing);
      case 9:
        return raise(disk.logs.full);
      case 10:
        disk.hung_until = now() + random_.spread(10 * kMillisecond, kLongestFault);
        return;
      case 11:
        for (Computer& other : rig_.computers) {
          if (&other == &computer || random_.one_in(4)) continue;
          rig_.cut(computer, other);
          for_a_while([this, &computer, &other] { rig_.mend(computer, other); });
        }
        return;
      case 12:
        return move(id, computer);
      case 13:
        backups_[computer.index()] = {disk.copies.synced(), disk.logs.files()};
        return;
      default:
        return harm(computer);
    }
  }

  Fleet fleet_;
  Rig rig_;
  Random& random_ = rig_.timeline.random;
  std::array<Program, kAuthors> programs_;
  Machines harmed_;
  std::map<std::size_t, std::pair<CopyFile::Image, LogFiles::Image>> backups_;
  bool is_healed_ = false;
};

TEST(LogsAtRandom, LoseNoSavedCommit) {
  std::uint64_t first = 1;
  std::uint64_t count = 12;
  if (const char* chosen = std::getenv("HEARSAY_LOGS")) {
    char comma = 0;
    std::istringstream(chosen) >> first >> comma >> count;
  }
  std::uint64_t saves = 0;
  std::uint64_t resumes = 0;
  for (std::uint64_t seed = first; seed < first + count; ++seed) {
    Trial trial(seed);
    try {
      trial.run();
    } catch (const Violation& violation) {
      FAIL() << "seed " << seed << ": " << violation.check << ": " << violation.what();
    }
    saves += trial.saves;
    resumes += trial.resumes;
  }
  fmt::print("{} saves and {} resumes\n", saves, resumes);
  EXPECT_GT(saves, 20 * count);
}

TEST(LogsAtRandom, SurviveAFillThatWakesAMachineNotYetMet) { Trial(66101040).run(); }

}  // namespace
}  // namespace hearsay::sim::logs_at_random_test
