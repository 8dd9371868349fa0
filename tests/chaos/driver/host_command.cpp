// `hearsay-chaos host`: one real machine's share of a run. The faults come from outside.
#include <fcntl.h>
#include <sys/file.h>

#include <csignal>
#include <fstream>
#include <random>

#include "check/digest.hpp"
#include "driver/churned_host.hpp"
#include "driver/clock_probe.hpp"
#include "driver/commands.hpp"
#include "support/temp_fleet.hpp"

namespace hearsay::chaos {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;

// How long workers get to close, once they have lingered.
constexpr Micros kClosingTime = 15 * kSecond;
constexpr Micros kLeadTime = 7 * kSecond;  // An agent's longest time down, and 5 s more.
constexpr std::streamoff kLogTailBytes = 4 << 10;

struct Options {
  HostOptions host;
  fs::path out;
  Word channels_one_in = 1;
  double kill_every = 0;
  double kills_until = 0;
  double sound_from = 0;
  double churn_from = 0;
  bench::Plan churn{.seconds = 60, .whole_churn = true};
  std::size_t clock_children = 32;
  std::uintmax_t digest_kib = 0;
};

// Held until the process ends. A second supervisor would take the first one's machine for rebooted.
void lock_folder(const fs::path& folder) {
  const int fd = open(folder.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC);
  if (fd < 0 || flock(fd, LOCK_EX | LOCK_NB) != 0) {
    throw std::system_error(errno, std::generic_category(), "cannot lock " + folder.string());
  }
}

// With the agent spared, half of the victims are stopped instead, for long enough to be in the way.
void hurt_any(Host& host, bool spare_agent, std::mt19937_64& random) {
  if (spare_agent && host.workers().empty()) return;
  const std::size_t draw = random() % (host.workers().size() + (spare_agent ? 0 : 1));
  Service& victim = draw == host.workers().size() ? host.agent()
                                                  : std::next(host.workers().begin(), draw)->second;
  if (spare_agent && random() % 2 == 0) return victim.pause(random() % 4000 * 1ms);
  victim.end(SIGKILL, random() % 2 * (random() % 1500) * 1ms);
}

void supervise(const Options& options) {
  const LoadOptions& load = options.host.load;
  const auto until = static_cast<Micros>(load.until * kSecond);
  ChurnedHost site(options.host, options.churn, static_cast<Micros>(options.churn_from * kSecond));
  const Fleet fleet = test::must(load_fleet(options.host.fleet));
  const ClockProbe probe(fleet, *fleet.machine(options.host.machine), options.host.record,
                         options.clock_children);

  std::mt19937_64 random(load.seed ^ std::hash<std::string>()(options.host.machine));
  const auto draw_kill = [&] {
    return wall_now() + static_cast<Micros>(std::exponential_distribution()(random) *
                                            options.kill_every * kSecond);
  };
  Micros next_kill = draw_kill();
  while (wall_now() < until + static_cast<Micros>(load.linger * kSecond) + kClosingTime) {
    if (wall_now() >= until) {
      for (Host& host : site.machines) host.end_load();
      if (std::ranges::none_of(site.machines, &Host::workers_running)) break;
    }
    if (options.kill_every > 0 && wall_now() >= next_kill &&
        next_kill < static_cast<Micros>(options.kills_until * kSecond)) {
      const bool spare_agent =
          options.sound_from > 0 &&
          next_kill + kLeadTime >= static_cast<Micros>(options.sound_from * kSecond);
      hurt_any(site.machines.back(), spare_agent, random);
      next_kill = draw_kill();
    }
    site.step();
    std::this_thread::sleep_for(20ms);
  }
  // Other machines' workers may still be closing, and need this one's agent for their outcomes.
  std::this_thread::sleep_for(2s);
  site.finish();
}

void copy_log_tails(const fs::path& from, const fs::path& to) {
  for (const fs::path& file : fs::directory_iterator(from)) {
    if (file.extension() != ".log") continue;
    std::ifstream log(file, std::ios::ate);
    log.seekg(std::max<std::streamoff>(0, log.tellg() - kLogTailBytes));
    std::ofstream(to / file.filename()) << log.rdbuf();
  }
}

// Drops every other answer, or says that there are none left to drop. Readings of rows all stay,
// since other machines' answers are judged by them.
bool thin_answers(std::vector<Life>& lives) {
  std::size_t dropped = 0;
  bool drop = false;
  const auto every_other = [&](const auto&) { return drop = !drop; };
  for (Life& life : lives) {
    dropped += std::erase_if(life.claimed, every_other) + std::erase_if(life.judged, every_other) +
               std::erase_if(life.named, every_other) + std::erase_if(life.unheard, every_other);
  }
  return dropped != 0;
}

// A machine has the clock of the one that it replaced.
void share_clock(std::vector<Life>& lives) {
  std::set<Word> machines;
  for (const Life& life : lives) {
    if (life.summary.incarnation != 0) machines.insert(life.summary.machine);
  }
  for (Life& life : lives) {
    for (const Offset& offset : std::vector(life.offsets)) {
      for (const Word machine : machines) {
        if (machine != offset.machine)
          life.offsets.push_back({offset.time, machine, offset.least, offset.most});
      }
    }
  }
}

void write_digest(const Options& options, const fs::path& digest) {
  std::vector<Life> lives =
      load_lives({options.host.record}, {options.channels_one_in, options.host.load.seed});
  share_clock(lives);
  for (Life& life : lives) {
    std::erase_if(life.held, [&](const Held& held) {
      return static_cast<double>(held.span.to) < options.sound_from * kSecond;
    });
  }
  save_digest(digest, lives);
  while (options.digest_kib != 0 && fs::file_size(digest) > options.digest_kib << 10) {
    if (!thin_answers(lives)) {
      throw std::runtime_error(
          "the digest is too large even with no answers: raise --channels-one-in");
    }
    fmt::print("{} bytes are too many, so half of the answers are left out\n",
               fs::file_size(digest));
    save_digest(digest, lives);
  }
}

void run(const Options& options) {
  fs::create_directories(options.host.record);
  fs::create_directories(options.out);
  if (fs::equivalent(options.host.record, options.out)) {
    throw std::runtime_error("--record and --out must be different folders");
  }
  lock_folder(options.host.record);
  if (static_cast<double>(wall_now()) < options.host.load.until * kSecond) supervise(options);

  const fs::path digest = options.out / (options.host.machine + std::string(kDigestExtension));
  write_digest(options, digest);
  copy_log_tails(options.host.record, options.out);
  fmt::print("{}: {} bytes\n", digest.string(), fs::file_size(digest));
}

}  // namespace

void add_host_command(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  CLI::App& command = *app.add_subcommand(
      "host", "Keep this machine's agent and recording workers running, then digest their record");
  command.add_option("--fleet", options->host.fleet, "The fleet file")->required();
  command.add_option("--machine", options->host.machine, "This machine's name in it")->required();
  command.add_option("--record", options->host.record, "A folder for this run that faults spare")
      ->required();
  command.add_option("--out", options->out, "The folder for the digest")->required();
  command
      .add_option("--channels-one-in", options->channels_one_in,
                  "Keep one channel in this many in the digest")
      ->check(CLI::PositiveNumber);
  CLI::Option* kills_until = command.add_option("--kills-until", options->kills_until,
                                                "When the kills end, in seconds since 1970");
  command
      .add_option("--kill-every", options->kill_every,
                  "Also kill a worker or the agent, this many seconds apart on average")
      ->needs(kills_until);
  command.add_option("--sound-from", options->sound_from,
                     "From when only workers are hurt, in seconds since 1970");
  CLI::Option* churn_from =
      command.add_option("--churn-from", options->churn_from,
                         "When the churn of `hearsay bench --churn` begins, in seconds since 1970");
  bench::Plan& churn = options->churn;
  for (CLI::Option* option :
       {command.add_option("--churn-seconds", churn.seconds, "How long it lasts; by default 60"),
        command.add_option("--churn", churn.churn, "These three are as in `hearsay bench`"),
        command.add_option("--replace", churn.replace),
        command.add_option("--upgrade-batch", churn.upgrade_batch)})
    option->needs(churn_from)->check(CLI::PositiveNumber);
  command.add_option("--digest-kib", options->digest_kib,
                     "Leave answers out of the digest until it is no larger than this");
  command
      .add_option("--clock-children", options->clock_children,
                  "How many machines measure their clocks against each one")
      ->capture_default_str()
      ->check(CLI::PositiveNumber);
  options->host.load.add_to(command);
  command.get_option("--until")->required();
  command.callback([options] { run(*options); });
}

}  // namespace hearsay::chaos
