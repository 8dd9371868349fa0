// return_costs: what knowledge costs the machines that stay up, and how far their answers lag,
// while others lose power or are cut off and come back, or while one is stalled. The last machine
// asks.
#include <CLI/CLI.hpp>
#include <random>

#include "fleet/units.hpp"
#include "knowledge/bases.hpp"
#include "sim/world/agent_process.hpp"
#include "sim/world/rig.hpp"

namespace hearsay::sim {
namespace {

constexpr Time kStep = 2 * kMillisecond;
constexpr std::size_t kWatched = 40;

struct Options {
  std::size_t machines = 125;
  std::size_t workers = 4000;
  std::size_t lost_percent = 33;
  double rate = 50;
  double hot_rate = 0;
  double tick_rate = 0;
  std::size_t publish = 4096;
  std::uint64_t agent_mib = 1024;
  std::size_t bases_kept = Bases::kKept;
  double delay_ms = 3;
  Time slowness = 0;
  Time askers_slowness = 0;
  Time read_us = 0;
  double spread = 1;
  double loss_spread = 0;
  double late_readers = 0;
  Time stalled_percent = 0;
  double line = 0.5;
  std::string resolution;
  std::vector<std::string> phases{"calm:3", "off:4", "on:6"};
  std::uint64_t seed = 1;
};

Fleet fleet_of(const Options& options) {
  Fleet fleet = make_fleet(options.machines, options.workers);
  fleet.settings = {.max_message_bytes = 16 << 10, .agent_memory = options.agent_mib << 20};
  if (!options.resolution.empty())
    fleet.settings.event_resolution = parse_duration(options.resolution).value();
  return fleet;
}

Time nanoseconds(double seconds) { return static_cast<Time>(seconds * kSecond); }

Time milliseconds_at(std::vector<Time>& times, std::size_t percent) {
  std::ranges::sort(times);
  return times.empty() ? 0 : times[(times.size() - 1) * percent / 100] / kMillisecond;
}

class Trial {
 public:
  explicit Trial(const Options& options)
      : options_(options),
        rig_(fleet_of(options)),
        random_(options.seed),
        is_lost_(options.machines),
        starting_(options.workers),
        state_(options.publish) {
    const Time delay = nanoseconds(options.delay_ms / 1000);
    for (Computer& from : rig_.computers) {
      from.busy_cores = from.cores = 2;
      from.tuning.bases.kept = options.bases_kept;
      for (const Computer& to : rig_.computers) {
        rig_.network.path(from.station, to.station).delay =
            rig_.timeline.random.between(delay / 2, delay * 3 / 2);
      }
    }
    if (!rig_.boot(20 * kSecond)) throw std::runtime_error("the fleet did not start");
    rig_.run_for(3 * kSecond);
    for (Computer& computer : rig_.computers) {
      computer.processor.measures = true;
      if (options.slowness == 0) continue;
      computer.processor.thousandths = 1000;
      computer.processor.slowness_percent = options.slowness;
    }
    if (options.askers_slowness != 0) {
      asker().processor.thousandths = 1000;
      asker().processor.slowness_percent = options.askers_slowness;
    }
    for (std::size_t left = options.machines * options.lost_percent / 100; left > 0;) {
      const std::size_t index = random_() % (options.machines - 1);
      if (is_lost_[index] || rig_.computers[0].fleet.machines[index].witness) continue;
      --left;
      is_lost_[index] = true;
    }
    for (Computer& computer : rig_.computers) {
      if (is_short_of_cpu(computer.index()) && options.stalled_percent != 0)
        rig_.starve(computer, options.stalled_percent);
    }
    for (WorkerId id = 0; first_read_.size() < kWatched; ++id) {
      if (stays(id)) first_read_[id];
    }
  }

  void run_phase(const std::string& phase) {
    const std::string name = phase.substr(0, phase.find(':'));
    if (name == "off") cut_power();
    if (name == "on") restore_power();
    if (name == "mute" || name == "unmute") change_cuts(name == "mute" ? 1 : -1);
    asker().pause_agent(name == "stall");
    const long lines = std::lround(std::stod(phase.substr(name.size() + 1)) / options_.line);
    for (long line = 1; line <= lines; ++line) {
      fmt::print("{:6} {:4.1f}: ", name, static_cast<double>(line) * options_.line);
      run_line();
    }
    if (!last_reads_.empty() && lost_at_ != kEndOfTime) print_last_readers();
  }

 private:
  // Of the machines that stay up.
  struct Totals {
    Metrics metrics;
    Time cpu = 0;
    double machines = 0;
  };
  struct Samples {
    std::vector<Time> waits;
    std::vector<Time> askers_waits;
    std::vector<Time> freshest_lags;
    std::vector<Time> row_ages;
  };

  // The last message of a lost worker's that was read on a machine that stays up.
  struct LastRead {
    Incarnation incarnation = 0;
    std::uint64_t send_count = 0;
    Time unnamed_for = 0;  // From the loss until the asker last named no reader as late.
  };

  Computer& asker() { return rig_.computers.back(); }
  [[nodiscard]] bool stays(std::size_t id) const { return !is_lost_[id % options_.machines]; }

  [[nodiscard]] bool is_short_of_cpu(std::size_t id) const {
    return stays(id) && id % options_.machines % 10 == 0;
  }

  void cut_power() {
    lost_at_ = std::min(lost_at_, rig_.timeline.now());
    for (Computer& computer : rig_.computers) {
      if (!is_lost_[computer.index()]) continue;
      rig_.timeline.after(rig_.timeline.random.between(0, nanoseconds(options_.loss_spread)), [&] {
        for (std::size_t id = computer.index(); id < options_.workers; id += options_.machines)
          rig_.workers[id].reset();
        computer.power_off();
      });
    }
  }

  // What the machines that stay up send still reaches the others.
  void change_cuts(int step) {
    for (const Computer& from : rig_.computers) {
      for (const Computer& to : rig_.computers) {
        if (is_lost_[from.index()] && !is_lost_[to.index()])
          rig_.network.path(from.station, to.station).cuts += step;
      }
    }
  }

  void restore_power() {
    for (Computer& computer : rig_.computers) {
      if (!is_lost_[computer.index()]) continue;
      rig_.timeline.after(rig_.timeline.random.between(0, nanoseconds(options_.spread)), [&] {
        computer.power_on();
        if (!computer.start_agent()) throw std::runtime_error("an agent did not start");
        for (std::size_t id = computer.index(); id < options_.workers; id += options_.machines)
          starting_[id] = std::make_unique<WorkerProcess>(computer, id);
      });
    }
  }

  [[nodiscard]] Totals totals() const {
    Totals sum;
    for (const Computer& computer : rig_.computers) {
      if (is_lost_[computer.index()]) continue;
#define HEARSAY_SUM(name, is_counter, help) sum.metrics.name += computer.agent()->metrics().name;
      HEARSAY_METRICS(HEARSAY_SUM)
#undef HEARSAY_SUM
      sum.cpu += computer.processor.used;
      ++sum.machines;
    }
    return sum;
  }

  void run_line() {
    const Totals before = totals();
    const Time askers_cpu = asker().processor.used;
    samples_ = {};
    for (Time done = 0; done < nanoseconds(options_.line); done += kStep) step();
    const Totals after = totals();
    const auto rise = [&](std::uint64_t Metrics::*figure) {
      return after.metrics.*figure - before.metrics.*figure;
    };
    const auto kilobytes = [&](std::uint64_t Metrics::*figure) {
      return static_cast<double>(rise(figure)) / 1000 / options_.line / after.machines;
    };
    fmt::print(
        "KB/s {:.0f}: diff {:.0f} base {:.0f} machine {:.0f} rows {:.0f} bulletins {:.0f}; CPU "
        "{:.0f}% asker {:.0f}%; p99 {} asker {} of {}; exact {}%; freshest {}; row p50 {} max {}; "
        "copies {} bases {} missed {} resent {} resyncs {} coarsened {}\n",
        kilobytes(&Metrics::bytes_sent), kilobytes(&Metrics::difference_bytes),
        kilobytes(&Metrics::base_bytes), kilobytes(&Metrics::machine_row_bytes),
        kilobytes(&Metrics::other_row_bytes), kilobytes(&Metrics::bulletin_bytes),
        100 * seconds_in(after.cpu - before.cpu) / options_.line / after.machines,
        100 * seconds_in(asker().processor.used - askers_cpu) / options_.line,
        milliseconds_at(samples_.waits, 99), milliseconds_at(samples_.askers_waits, 99),
        samples_.askers_waits.size(),
        100 * rise(&Metrics::messages_exact) / std::max(rise(&Metrics::messages_accepted), 1UL),
        milliseconds_at(samples_.freshest_lags, 99), milliseconds_at(samples_.row_ages, 50),
        milliseconds_at(samples_.row_ages, 100), rise(&Metrics::copies_sent),
        rise(&Metrics::bases_cut), rise(&Metrics::bases_missed), rise(&Metrics::messages_resent),
        rise(&Metrics::resyncs), rise(&Metrics::rows_coarsened));
    std::fflush(stdout);
  }

  void ask_last_readers(const ViewReader& observer) {
    for (auto& [id, last] : last_reads_) {
      const Ranking readers =
          observer.freshest(id, {.incarnation = last.incarnation}, asker().now()).readers;
      if (readers.empty() || readers[0].send_count < last.send_count)
        last.unnamed_for = rig_.timeline.now() - lost_at_;
    }
  }

  void print_last_readers() const {
    std::vector<Time> delays;
    delays.reserve(last_reads_.size());
    for (const auto& [id, last] : last_reads_) delays.push_back(last.unnamed_for);
    fmt::print("last readers of {} named for good after: p50 {} p90 {} p99 {} max {}\n",
               delays.size(), milliseconds_at(delays, 50), milliseconds_at(delays, 90),
               milliseconds_at(delays, 99), milliseconds_at(delays, 100));
  }

  // As the benchmark's coordinator does, it asks about every row.
  void ask() {
    const Time now = rig_.timeline.now();
    if (steps_ % (kSecond / kStep) == 0) {
      asker().asked_rows.insert(kAskedAboutHolders);
      for (std::size_t id = 0; id < options_.workers; ++id) asker().asked_rows.insert(id);
    }
    const ViewReader observer(*asker().view(), nullptr);
    for (const auto& [id, reads] : first_read_) {
      const Ranking holders = observer.freshest(id, {}, asker().now()).holders;
      const auto later = reads.upper_bound(holders.empty() ? Stamp{} : holders[0].stamp);
      samples_.freshest_lags.push_back(later == reads.end() ? 0 : now - later->second);
    }
    if (now >= lost_at_ && steps_ % 5 == 0) ask_last_readers(observer);
    for (std::size_t id = 0; id < options_.workers && steps_ % 25 == 0; ++id) {
      const Time age = asker().now() - asker().view()->row(id).load().as_of;
      if (stays(id)) samples_.row_ages.push_back(std::min(age, 99 * kSecond));
    }
  }

  // The agent outranks the hot worker, which gets what is left of their core.
  std::int64_t affordable_reads() {
    const Time used = asker().processor.used;
    unspent_ = std::min<Time>(unspent_, 0) + kStep - (used - std::exchange(askers_cpu_, used));
    return unspent_ / (options_.read_us * kMicrosecond) + (unspent_ > 0 ? 1 : 0);
  }

  // As on a machine that has no CPU for its workers just then.
  [[nodiscard]] bool is_held_up(WorkerId id) const {
    const Time now = rig_.timeline.now();
    return is_short_of_cpu(id) && now >= lost_at_ &&
           now - lost_at_ < nanoseconds(options_.late_readers);
  }

  void read(WorkerId id) {
    if (is_held_up(id)) return;
    const bool is_rationed = options_.read_us != 0 && id == asker().index();
    for (std::int64_t left = is_rationed ? affordable_reads() : INT64_MAX; left > 0; --left) {
      const auto message = rig_.receive(id);
      if (!message) break;
      if (is_rationed) unspent_ -= options_.read_us * kMicrosecond;
      const WorkerId sender = message->sender;
      const Time now = rig_.timeline.now();
      if (stays(id) && !stays(sender)) {
        LastRead& last = last_reads_.try_emplace(sender, message->id.incarnation).first->second;
        if (last.incarnation == message->id.incarnation)
          last.send_count = std::max(last.send_count, message->send_count);
      }
      if (sender == id || !stays(id) || !stays(sender)) continue;
      if (first_read_.contains(sender)) first_read_[sender].emplace(message->stamp, now);
      (&rig_.computer_of(id) == &asker() ? samples_.askers_waits : samples_.waits)
          .push_back(now - Reader(message->payload).fixed<Time>());
    }
    std::ignore = rig_.endpoint(id).ledger().outcomes();
  }

  // Calls `act` for open workers at random, so many times a second for each.
  void for_some(double rate, const std::function<void(WorkerId, Time)>& act) {
    const double mean = rate * static_cast<double>(options_.workers) * seconds_in(kStep);
    for (int left = mean > 0 ? std::poisson_distribution<>(mean)(random_) : 0; left > 0; --left) {
      const auto id = static_cast<WorkerId>(random_() % options_.workers);
      if (rig_.workers[id]) act(id, rig_.computer_of(id).now());
    }
  }

  void step() {
    std::array<Time, 16> payload{rig_.timeline.now()};
    for_some(options_.rate, [&](WorkerId id, Time) {
      std::ignore = rig_.send(id, random_() % options_.workers, std::as_bytes(std::span(payload)));
    });
    for_some(options_.hot_rate, [&](WorkerId id, Time) {
      std::ignore = rig_.send(id, asker().index(), std::as_bytes(std::span(payload)));
    });
    for_some(options_.tick_rate, [&](WorkerId id, Time now) { rig_.endpoint(id).tick(now); });
    for_some(state_.empty() ? 0 : 1,
             [&](WorkerId id, Time now) { std::ignore = rig_.endpoint(id).publish(state_, now); });
    ask();
    ++steps_;
    rig_.run_for(kStep);
    for (std::size_t id = 0; id < options_.workers; ++id) {
      if (starting_[id] && starting_[id]->try_open()) rig_.workers[id] = std::move(starting_[id]);
      if (rig_.workers[id]) read(static_cast<WorkerId>(id));
    }
  }

  Options options_;
  Rig rig_;
  std::mt19937_64 random_;
  std::vector<bool> is_lost_;
  std::vector<std::unique_ptr<WorkerProcess>> starting_;
  std::vector<std::byte> state_;
  std::map<WorkerId, std::map<Stamp, Time>> first_read_;
  std::map<WorkerId, LastRead> last_reads_;
  Time lost_at_ = kEndOfTime;
  Samples samples_;
  Time steps_ = 0;
  Time askers_cpu_ = 0;
  Time unspent_ = 0;
};

}  // namespace
}  // namespace hearsay::sim

int main(int argc, char** argv) {
  hearsay::sim::Options options;
  CLI::App app("Measures knowledge while machines come back. 4,000 workers take about 12 GB");
  app.option_defaults()->always_capture_default();
  app.add_option("--machines", options.machines)->check(CLI::Range(16, 1000));
  app.add_option("--workers", options.workers)->check(CLI::Range(100, 32768));
  app.add_option("--lost-percent", options.lost_percent)->check(CLI::Range(0, 50));
  app.add_option("--rate", options.rate, "Messages a second from each worker");
  app.add_option("--hot-rate", options.hot_rate, "And so many to one worker of the last machine");
  app.add_option("--tick-rate", options.tick_rate, "Calls of tick a second by each worker");
  app.add_option("--publish", options.publish, "Bytes that each worker publishes once a second");
  app.add_option("--agent-mib", options.agent_mib, "Each agent's memory bound");
  app.add_option("--bases-kept", options.bases_kept, "Fewer stand in for a faster fleet")
      ->check(CLI::Range(1, 64));
  app.add_option("--delay-ms", options.delay_ms, "Of a typical link, one way");
  app.add_option("--slowness", options.slowness,
                 "Turns take this percentage of their real CPU time, so runs differ");
  app.add_option("--askers-slowness", options.askers_slowness, "The same for the last machine");
  app.add_option("--read-us", options.read_us, "The hot worker's CPU time for each message")
      ->check(CLI::NonNegativeNumber);
  app.add_option("--spread", options.spread, "Seconds over which the machines come back");
  app.add_option("--loss-spread", options.loss_spread, "Seconds over which they lose power");
  app.add_option("--late-readers", options.late_readers,
                 "Seconds after the loss for which a tenth of the machines' workers read nothing");
  app.add_option("--stalled-percent", options.stalled_percent,
                 "Of the time, for the agents of those machines")
      ->check(CLI::Range(0, 95));
  app.add_option("--line", options.line, "Seconds in each line of figures");
  app.add_option("--event-resolution", options.resolution, "Such as 250ms");
  app.add_option("--seed", options.seed);
  app.add_option("phases", options.phases,
                 "Each is calm, off, on, mute, unmute or stall, and :SECONDS");
  CLI11_PARSE(app, argc, argv);
  hearsay::sim::Trial trial(options);
  for (const std::string& phase : options.phases) trial.run_phase(phase);
}
