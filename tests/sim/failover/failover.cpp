// A run in which supervisors take workers over on a guess, while their old machines are cut off,
// paused or in full health.
#include <list>

#include "protocol/epochs/numbers.hpp"
#include "sim/churn/estate.hpp"
#include "sim/failover/counter.hpp"
#include "sim/run/simulation.hpp"
#include "sim/world/agent_process.hpp"
#include "sim/world/log_process.hpp"
#include "sim/world/rig.hpp"

namespace hearsay::sim {
namespace {

// Mostly tiny, so that short logs wrap their rings and fill many files.
LogTuning log_tuning_for(std::uint64_t seed) {
  Random random(~seed);
  if (random.one_in(4)) return {};
  return {.file_pages = random.pick<std::uint32_t>({4, 16, 64}),
          .area_pages = random.pick<std::uint32_t>({4, 8, 32}),
          .most_stretch_pages = random.pick<std::size_t>({2, 16}),
          .linger = random.pick<Time>({0, 2, 600}) * kSecond};
}

class Failover {
 public:
  Failover(std::uint64_t seed, bool late_stays)
      : estate_(seed, late_stays, books.tally, log_tuning_for(seed)) {}

  void run();

  Books books;

 private:
  Time any_duration() { return random_.spread(50 * kMillisecond, 8 * kSecond); }
  Computer& any_computer();
  void start(const std::string& name, Computer& computer, bool takes_over);
  [[nodiscard]] bool has_retired(const Counter& counter) const;
  void step_counters();
  void step_readers();
  void cut(const Computer& from, const Computer& to, Time duration);
  void part(const std::function<bool(const Computer&)>& is_near, Time duration);
  void pause(Computer& computer, Time duration, bool with_workers);
  void crash_agent(Computer& computer, Time downtime);
  void withhold_news(Computer& computer, Time duration);
  void strike(Computer& computer, Time duration);
  void force_move(const std::string& name, Computer& computer);
  void fail_over();
  void change_machines();
  void trouble_logs(Computer& computer, Time duration);
  void harm_pages();
  void clone_machine();
  void retire_worker();
  [[nodiscard]] Complaint open_twice() const;
  [[nodiscard]] Complaint unsaved_since(Time instant) const;

  Estate estate_;
  Site& site_ = estate_.site;
  Random& random_ = site_.timeline.random;
  std::vector<std::string> names_;
  std::list<Counter> counters_;
  std::multimap<std::size_t, LogRead> readers_;  // By computer.
  Time healed_at_ = 0;                           // When the last fault ends.
  std::set<std::size_t> harmed_;                 // Computers, for good.
  std::map<MachineId, Time> cloned_until_;       // The promise does not cover their workers.
  bool is_striking_ = true;

 public:
  Timeline& timeline = site_.timeline;
};

Computer& Failover::any_computer() {
  const std::vector<Computer*> staying = estate_.staying();
  return *random_.pick(staying);
}

void Failover::start(const std::string& name, Computer& computer, bool takes_over) {
  const auto is_there = [&](const Counter& one) {
    return one.name() == name && &one.computer() == &computer;
  };
  if (!computer.station.powered || std::ranges::any_of(counters_, is_there) ||
      cloned_until_[computer.machine()] > timeline.now())
    return;
  timeline.trace("{} starts on c{}{}", name, computer.index(), takes_over ? ", to take over" : "");
  // What a new home has only just learnt is the easiest to lose.
  counters_.emplace_back(name, computer, books, takes_over).on_open = [this](Counter& opened) {
    if (is_striking_ && random_.one_in(4)) strike(opened.computer(), any_duration() / 8);
  };
}

// Observers, which may be more than a machine has desks, and may die in a read.
void Failover::step_readers() {
  for (auto next = readers_.begin(); next != readers_.end();) {
    const Result<Items> read = next->second.poll();
    const bool goes_on = !read && read.error().code == Errc::empty && !random_.one_in(200);
    next = goes_on ? std::next(next) : readers_.erase(next);
  }
  if (counters_.empty() || !random_.one_in(100)) return;
  const Counter& subject = random_.pick(counters_);
  Computer& computer = any_computer();
  if (!subject.is_open() || !keeps_log(subject.name()) || !computer.view()) return;
  const std::optional<LogAccess> access = visit_log_room(computer);
  for (int left = random_.one_in(5) ? 6 : 1; access && left > 0; --left)
    readers_.emplace(computer.index(), LogRead(computer, subject.id(), *access, books));
}

// By an entry that is decided, which its own machine may lack.
bool Failover::has_retired(const Counter& counter) const {
  if (!counter.is_open()) return false;
  const RecordedWorker* worker = estate_.record().workers.find(column_of(counter.id()));
  return worker != nullptr && worker->reuses + (worker->retired ? 1 : 0) > reuses_of(counter.id());
}

void Failover::step_counters() {
  step_readers();
  const auto has_ended = [&](Counter& one) {
    one.may_lose_pages = harmed_.contains(one.computer().index()) || has_retired(one);
    return !one.step() || (!one.is_open() && timeline.now() - one.started_at > 5 * kSecond);
  };
  for (auto next = counters_.begin(); next != counters_.end();)
    next = has_ended(*next) ? counters_.erase(next) : std::next(next);
  for (const std::string& name : names_) {
    if (std::ranges::count(counters_, name, &Counter::name) == 0) start(name, any_computer(), true);
  }
  timeline.after(random_.spread(2, 30) * kMillisecond, [this] { step_counters(); });
}

void Failover::cut(const Computer& from, const Computer& to, Time duration) {
  ++site_.network.path(from.station, to.station).cuts;
  timeline.after(duration, [&] { --site_.network.path(from.station, to.station).cuts; });
}

// Each link comes back by itself, so that news may take a longer way than copies do.
void Failover::part(const std::function<bool(const Computer&)>& is_near, Time duration) {
  const auto ways = random_.pick<unsigned>({1, 2, 3, 3, 3, 3});
  const Time spread = random_.one_in(2) ? 0 : duration / 4;
  for (const Computer& near : site_.computers) {
    for (const Computer& far : site_.computers) {
      if (!is_near(near) || is_near(far)) continue;
      const Time own = duration - random_.between(0, spread);
      if ((ways & 1) != 0) cut(near, far, own);
      if ((ways & 2) != 0) cut(far, near, own);
    }
  }
}

void Failover::pause(Computer& computer, Time duration, bool with_workers) {
  computer.pause_agent(true);
  timeline.after(duration, [&computer] { computer.pause_agent(false); });
  for (Counter& one : counters_) {
    if (with_workers && &one.computer() == &computer) one.paused_until = timeline.now() + duration;
  }
}

void Failover::crash_agent(Computer& computer, Time downtime) {
  computer.kill_agent();
  estate_.start_agent(computer, downtime);
}

// Word of a move mostly outruns all else, and would hide a fence that fails. Nothing may rest on
// that.
void Failover::withhold_news(Computer& computer, Time duration) {
  Station& station = computer.station;
  station.tamper_with_input = [also_gossip = !random_.one_in(3)](std::vector<std::byte>& frame) {
    hide_records(Record::record_tidings, frame);
    if (also_gossip) hide_records(Record::bulletin, frame);
  };
  timeline.after(duration, [this, &station] {
    station.tamper_with_input = {};
    for (const LinkId link : std::vector(station.links)) site_.network.reset(link);
  });
}

// Its workers run on through all of these.
void Failover::strike(Computer& computer, Time duration) {
  if (!computer.station.powered) return;
  const auto kind = random_.below(14);
  const std::uint64_t side = random_.next() | std::uint64_t{1} << computer.index() % 64;
  timeline.trace("c{} is struck by fault {} for {:.3f}", computer.index(), kind, seconds(duration));
  healed_at_ = std::max(healed_at_, timeline.now() + duration);
  ++books.tally.faults;
  switch (kind) {
    case 0:
    case 1:
      return crash_agent(computer, kind == 0 ? duration : kMillisecond);
    case 2:
    case 3:
      return pause(computer, duration, kind == 2);
    case 4:
      return part([=](const Computer& one) { return (side >> one.index() % 64 & 1) != 0; },
                  duration);
    case 5:
      computer.disk.next_hang = duration;
      return;
    case 6:
      crash_agent(computer, kMillisecond);
      [[fallthrough]];
    case 7:
    case 8:
    case 9:
      return withhold_news(computer, duration);
    case 10: {
      int& fault = random_.one_in(2) ? computer.disk.full : computer.disk.failing;
      ++fault;
      estate_.has_bad_disks = true;
      return timeline.after(duration, [&fault] { --fault; });
    }
    case 11:
      return trouble_logs(computer, duration);
    default:
      return part([&](const Computer& one) { return &one == &computer; }, duration);
  }
}

// As `hearsay fleet move worker --force`, which asks nobody whether the old machine is heard.
void Failover::force_move(const std::string& name, Computer& computer) {
  if (!computer.serving() || cloned_until_[computer.machine()] > timeline.now()) return;
  computer.agent()->use_record([&](RecordService& record) {
    const RecordedWorker* worker = record.current().workers.find(name);
    if (worker == nullptr || worker->retired || worker->machine == computer.machine()) return;
    timeline.trace("{} is forced to c{}", name, computer.index());
    EditWorker edit{worker->revision, worker->as_listed(), true};
    edit.worker.machine = computer.machine();
    edit.worker.moves = moves_after(worker->moves, era_at(computer.clocks.wall(timeline.now())));
    record.propose(edit, computer.now() + kSecond, {});
  });
}

void Failover::fail_over() {
  if (counters_.empty()) return;
  const Counter& old = random_.pick(counters_);
  const std::string name = old.name();
  if (!random_.one_in(4)) strike(old.computer(), any_duration());
  // Now and then two supervisors have the same idea.
  for (int left = random_.one_in(4) ? 2 : 1; left > 0; --left) {
    Computer& heir = any_computer();
    if (random_.one_in(2)) force_move(name, heir);
    start(name, heir, true);
  }
}

void Failover::trouble_logs(Computer& computer, Time duration) {
  LogFiles& logs = computer.disk.logs;
  if (random_.one_in(4)) {
    computer.disk.hung_until = timeline.now() + duration;
    return;
  }
  int& fault = *random_.pick({&logs.full, &logs.failing, &logs.unreadable});
  ++fault;
  timeline.after(duration, [&fault] { --fault; });
}

// Such a disk counts as lost, and nothing shows when all of its damage has been found.
void Failover::harm_pages() {
  Computer& computer = any_computer();
  LogFiles& logs = computer.disk.logs;
  if (estate_.loses_disks || logs.files().empty() ||
      (harmed_.size() == 2 && !harmed_.contains(computer.index())))
    return;
  harmed_.insert(computer.index());
  ++books.tally.logs_harmed;
  const auto& [name, file] = random_.pick(logs.files());
  const auto place = static_cast<std::uint32_t>(random_.below(file.synced.size() + 1));
  timeline.trace("c{} loses pages", computer.index());
  if (random_.one_in(4)) return logs.remove_folder();
  if (place == file.synced.size() || random_.one_in(3)) return logs.cut_short(name, place / 2);
  logs.damage(name, place);
}

void Failover::clone_machine() {
  Computer& computer = any_computer();
  const auto is_its = [&](const RecordedWorker& one) {
    return !one.retired && (one.machine == computer.machine() || one.held_by == computer.machine());
  };
  if (!estate_.loses_disks || !computer.station.powered ||
      std::ranges::any_of(counters_,
                          [&](const auto& one) { return &one.computer() == &computer; }) ||
      std::ranges::any_of(estate_.record().workers, is_its) || !estate_.may_lose_disk_of(computer))
    return;
  const Time duration = any_duration();
  cloned_until_[computer.machine()] = timeline.now() + duration + kMillisecond;
  healed_at_ = std::max(healed_at_, timeline.now() + duration);
  estate_.clone(computer, duration);
}

// While it runs. Its name joins again, with no state, and its column soon goes to another.
void Failover::retire_worker() {
  Computer& computer = any_computer();
  if (!computer.serving()) return;
  computer.agent()->use_record([&](RecordService& record) {
    const RecordedWorker* worker = record.current().workers.find(random_.pick(names_));
    if (worker == nullptr || worker->retired) return;
    timeline.trace("{} is to retire", worker->name);
    ++books.tally.removals;
    record.propose(RetireWorker{worker->id, worker->revision, std::nullopt},
                   computer.now() + kSecond, {});
  });
}

void Failover::change_machines() {
  Computer& computer = any_computer();
  const Time downtime = any_duration();
  if (!computer.station.powered) return;
  healed_at_ = std::max(healed_at_, timeline.now() + downtime);
  if (random_.one_in(5)) return estate_.add_machine();
  if (random_.one_in(4) && !estate_.unsettled() &&
      estate_.staying().size() > std::max(kSetSize, estate_.least_machines)) {
    timeline.trace("c{} is to leave", computer.index());
    return estate_.order_to_leave(computer);
  }
  if (estate_.loses_disks && estate_.may_lose_disk_of(computer))
    return estate_.lose_disk(computer, downtime);
  timeline.trace("c{} loses power for {:.3f}", computer.index(), seconds(downtime));
  estate_.cut_power(computer);
  timeline.after(downtime, [this, &computer] { estate_.restore_power(computer); });
}

Complaint Failover::open_twice() const {
  std::set<std::string> open;
  for (const Counter& one : counters_) {
    if (one.is_open() && !open.insert(one.name()).second) return one.name() + " is open twice";
  }
  return std::nullopt;
}

Complaint Failover::unsaved_since(Time instant) const {
  for (const std::string& name : names_) {
    if (std::ranges::none_of(counters_, [&](const Counter& one) {
          return one.name() == name && one.saved_from >= instant;
        }))
      return name + " does not save";
  }
  return std::nullopt;
}

void Failover::run() {
  estate_.before_power_loss = [this](const Computer& computer) {
    counters_.remove_if([&](const Counter& one) { return &one.computer() == &computer; });
    readers_.erase(computer.index());
  };
  estate_.after_step = [](const Computer&) {};
  for (std::size_t count = site_.computers.size(); count < kSetSize; ++count) estate_.add_machine();
  timeline.run_until([&] { return !estate_.unsettled(); }, 10 * kSecond, 100 * kMillisecond);
  timeline.run_for(3 * kSecond);
  const auto add_name = [&] {
    const bool is_logger = estate_.record().level >= kLevel8 && random_.one_in(2);
    names_.push_back(fmt::format("{}{}", is_logger ? "logger" : "counter", names_.size()));
  };
  for (auto left = random_.between(1, 3); left > 0; --left) add_name();
  step_counters();
  const Time gap = random_.pick<Time>({1, 3, 6}) * kSecond;
  for (const Time end = timeline.now() + 30 * kSecond; timeline.now() < end;) {
    timeline.run_for(random_.between(0, gap));
    if (random_.one_in(6)) change_machines();
    if (random_.one_in(4)) harm_pages();
    if (random_.one_in(8)) clone_machine();
    if (random_.one_in(12)) retire_worker();
    if (random_.one_in(4)) strike(any_computer(), any_duration());
    // A crash, and a restart in place, which an old machine can do unaware.
    if (random_.one_in(4) && !counters_.empty()) {
      const auto crashed =
          std::next(counters_.begin(), std::ptrdiff_t(random_.below(counters_.size())));
      const std::string name = crashed->name();
      Computer& computer = crashed->computer();
      counters_.erase(crashed);
      start(name, computer, random_.one_in(2));
    }
    fail_over();
  }
  is_striking_ = false;
  timeline.run_for(std::max<Time>(healed_at_ - timeline.now(), 0) + 5 * kSecond);
  if (const Complaint complaint = open_twice()) violate("not evicted", "{}", *complaint);
  const Time calm_from = timeline.now();
  const auto do_all_save = [&] {
    estate_.write_off_the_dead();
    return !unsaved_since(calm_from);
  };
  if (!timeline.run_until(do_all_save, 10 * kSecond, 100 * kMillisecond))
    violate("unsaved state", "{}", unsaved_since(calm_from).value_or(""));
}

}  // namespace

Report simulate_failover(std::uint64_t seed, bool late_stays, bool tracing) {
  Failover failover(seed, late_stays);
  failover.timeline.tracing = tracing;
  return report_on(failover.timeline, failover.books.tally, [&] { failover.run(); });
}

}  // namespace hearsay::sim
