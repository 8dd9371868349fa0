// answer_lags: how far `freshest` and `knows(p, q)` lag in a large simulated fleet, and what
// spreading them costs. The last machine asks. After the steady part, some machines lose power.
#include <CLI/CLI.hpp>
#include <random>

#include "fleet/units.hpp"
#include "sim/row_history.hpp"
#include "sim/world/agent_process.hpp"
#include "sim/world/load.hpp"

namespace hearsay::sim {
namespace {

constexpr Time kStep = 2 * kMillisecond;
constexpr WorkerId kWatched = 40;
constexpr double kVictimsRate = 2000;

struct Options {
  std::size_t machines = 125;
  std::size_t workers = 4000;
  std::size_t lost = 2;
  double rate = 100;
  double delay_ms = 3;
  double warm_up = 3;
  double seconds = 2;
  bool holds = false;
  bool nobody_asks = false;
  bool all_rows = false;
  std::string resolution;
  std::uint64_t seed = 1;
};

Fleet fleet_of(const Options& options) {
  Fleet fleet = make_fleet(options.machines, options.workers);
  fleet.settings = {.max_message_bytes = 16 << 10, .agent_memory = 1 << 30};
  if (!options.resolution.empty())
    fleet.settings.event_resolution = parse_duration(options.resolution).value();
  return fleet;
}

Time nanoseconds(double seconds) { return static_cast<Time>(seconds * kSecond); }

class Trial {
 public:
  explicit Trial(const Options& options)
      : options_(options), rig_(fleet_of(options)), random_(options.seed) {
    const Time delay = nanoseconds(options.delay_ms / 1000);
    for (Computer& from : rig_.computers) {
      from.busy_cores = from.cores = 2;
      for (const Computer& to : rig_.computers) {
        rig_.network.path(from.station, to.station).delay =
            rig_.timeline.random.between(delay / 2, delay * 3 / 2);
      }
    }
    if (!rig_.boot(20 * kSecond)) throw std::runtime_error("the fleet did not start");
    rig_.run_for(3 * kSecond);
    for (Time done = 0; done < nanoseconds(options.warm_up); done += kStep) step();
  }

  void run_steadily() {
    const auto bulletins = load_.total(&Metrics::bulletin_bytes);
    const auto rows = load_.total(&Metrics::other_row_bytes);
    std::vector<Time> lags;
    std::array<RowHistory, kWatched> histories;
    Time stalest = 0;
    for (Time done = 0; done < nanoseconds(options_.seconds); done += kStep) {
      step();
      for (WorkerId q = 0; q < kWatched; ++q) {
        lags.push_back(lag_of(q));
        if (done % (50 * kMillisecond) == 0)
          stalest = std::max(stalest, histories[q].staleness(rig_, q, observer()));
      }
    }
    std::ranges::sort(lags);
    fmt::print(
        "KB a second a machine: bulletins {:.0f}, rows {:.0f}; freshest behind p99 {} ms, at most "
        "{} ms; stalest row {} ms\n",
        kilobytes_since(bulletins, &Metrics::bulletin_bytes) / options_.seconds,
        kilobytes_since(rows, &Metrics::other_row_bytes) / options_.seconds,
        lags[lags.size() * 99 / 100] / kMillisecond, lags.back() / kMillisecond,
        stalest / kMillisecond);
    std::fflush(stdout);
  }

  // On the real clock: the first quartile of many batches, with the view in the cache and without.
  void time_freshest() {
    std::vector<std::uint64_t> other_work(1 << 23);
    const ViewReader reader = observer();
    const Time now = asker().now();
    std::size_t named = 0;
    const auto time_batch = [&](int calls) {
      const auto began = Clock::now();
      for (int call = 0; call < calls; ++call)
        named += reader.freshest(random_() % options_.workers, {}, now).holders.size();
      return (Clock::now() - began).count() / calls;
    };
    std::array<std::vector<Time>, 2> times;
    for (int round = 0; round < 101; ++round) {
      for (std::uint64_t& word : other_work) word += named;
      times[0].push_back(time_batch(33));
      time_batch(10'000);
      times[1].push_back(time_batch(1000));
    }
    for (std::vector<Time>& some : times) std::ranges::sort(some);
    fmt::print("freshest takes {} ns cold and {} ns warm\n", times[0][25], times[1][25]);
  }

  // The victims first send as fast as under the reference load, so that they have many readers.
  void lose_machines() {
    for (std::size_t id = 0; id < options_.workers; ++id) {
      if (id % options_.machines < options_.lost) victims_[static_cast<WorkerId>(id)] = 0;
    }
    for (Time left = rig_.timeline.random.between(600, 700) * kMillisecond; left > 0; left -= kStep)
      step();
    for (const auto& [id, read] : victims_) rig_.workers[id].reset();
    for (std::size_t index = 0; index < options_.lost; ++index) rig_.computers[index].power_off();
    const auto bulletins = load_.total(&Metrics::bulletin_bytes);
    Time wrong_until = 0;
    for (Time done = kStep; done <= kSecond + kSecond / 2; done += kStep) {
      step();
      for (const auto& [id, read] : victims_) {
        const Ranking readers = observer().freshest(id, {}, asker().now()).readers;
        if (readers.empty() || readers[0].send_count < read) wrong_until = done;
      }
    }
    fmt::print("all {} last readers named after {} ms; bulletins {:.0f} KB a second meanwhile\n",
               victims_.size(), wrong_until / kMillisecond,
               kilobytes_since(bulletins, &Metrics::bulletin_bytes) / 1.5);
  }

 private:
  Computer& asker() { return rig_.computers.back(); }
  ViewReader observer() { return {*asker().view(), nullptr}; }
  [[nodiscard]] double kilobytes_since(std::uint64_t before, std::uint64_t Metrics::*bytes) const {
    return static_cast<double>(static_cast<std::int64_t>(load_.total(bytes) - before)) / 1000 /
           static_cast<double>(options_.machines);
  }

  // Since a worker first read a later event than the answer's.
  Time lag_of(WorkerId q) {
    const Ranking holders = observer().freshest(q, {}, asker().now()).holders;
    const auto later = first_read_[q].upper_bound(holders.empty() ? Stamp{} : holders[0].stamp);
    return later == first_read_[q].end() ? 0 : rig_.timeline.now() - later->second;
  }

  void send_from(WorkerId sender) {
    // With holds, each worker has three replicas.
    const auto receiver = static_cast<WorkerId>(
        (options_.holds && random_() % 4 == 0 ? sender + 1 + random_() % 3 : random_()) %
        options_.workers);
    if (rig_.workers[sender]) std::ignore = rig_.send(sender, receiver, {});
  }

  void read(WorkerId id) {
    while (const auto message = rig_.receive(id)) {
      const WorkerId sender = message->sender;
      if (sender == id) continue;
      if (sender < kWatched) first_read_[sender].emplace(message->stamp, rig_.timeline.now());
      if (victims_.contains(sender) && !victims_.contains(id))
        victims_[sender] = std::max(victims_[sender], message->send_count);
      if (options_.holds && id > sender && id - sender <= 3)
        std::ignore = rig_.endpoint(id).hold(sender, message->stamp, rig_.computer_of(id).now());
    }
  }

  void ask() {
    if (options_.nobody_asks || rig_.timeline.now() < next_ask_) return;
    next_ask_ = rig_.timeline.now() + kSecond;
    asker().asked_rows.insert(kAskedAboutHolders);
    for (std::size_t id = 0; id < (options_.all_rows ? options_.workers : kWatched); ++id)
      asker().asked_rows.insert(static_cast<WorkerId>(id));
  }

  void step() {
    const auto count = [&](double rate) {
      return std::poisson_distribution<>(rate * seconds(kStep))(random_);
    };
    for (int left = count(options_.rate * static_cast<double>(options_.workers)); left > 0; --left)
      send_from(static_cast<WorkerId>(random_() % options_.workers));
    for (const auto& [id, read] : victims_) {
      for (int left = count(kVictimsRate); left > 0; --left) send_from(id);
    }
    ask();
    rig_.run_for(kStep);
    for (std::size_t id = 0; id < options_.workers; ++id) {
      if (rig_.workers[id]) read(static_cast<WorkerId>(id));
    }
  }

  Options options_;
  Rig rig_;
  Load load_{rig_};
  std::mt19937_64 random_;
  std::array<std::map<Stamp, Time>, kWatched> first_read_;
  std::map<WorkerId, std::uint64_t> victims_;  // The highest send count that a survivor has read.
  Time next_ask_ = 0;
};

}  // namespace
}  // namespace hearsay::sim

int main(int argc, char** argv) {
  hearsay::sim::Options options;
  CLI::App app("Measures how far answers lag, and their bytes. 4,000 workers take about 12 GB");
  app.option_defaults()->always_capture_default();
  app.add_option("--machines", options.machines)->check(CLI::PositiveNumber);
  app.add_option("--workers", options.workers)->check(CLI::Range(40, 32768));
  app.add_option("--lost", options.lost, "How many machines lose power in the end");
  app.add_option("--rate", options.rate, "Messages a second from each worker")
      ->check(CLI::PositiveNumber);
  app.add_option("--delay-ms", options.delay_ms, "Of a typical link, one way");
  app.add_option("--event-resolution", options.resolution, "Such as 250ms");
  app.add_option("--warm-up", options.warm_up, "Seconds of simulated time");
  app.add_option("--seconds", options.seconds, "Of simulated time")->check(CLI::PositiveNumber);
  app.add_flag("--holds", options.holds, "Each worker has three replicas, which call hold");
  app.add_flag("--nobody-asks", options.nobody_asks, "See what a first question would get");
  app.add_flag("--all-rows", options.all_rows, "Ask about every row, and not only those watched");
  app.add_option("--seed", options.seed);
  CLI11_PARSE(app, argc, argv);
  hearsay::sim::Trial trial(options);
  trial.run_steadily();
  trial.time_freshest();
  if (options.lost != 0) trial.lose_machines();
}
