// `hearsay-chaos run`: a fleet on this host is hurt, healed, and then judged.
#include "check/verdict.hpp"
#include "driver/commands.hpp"
#include "driver/faults.hpp"
#include "driver/small_disk.hpp"
#include "fleet/settings.hpp"

namespace hearsay::chaos {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;

// The fleet must be back to normal this long after it is healed, and stay so for `kCalm`.
constexpr Duration kRecovery = 5s;
constexpr Duration kCalm = 3s;
constexpr Duration kWarmUp = 2s;
constexpr std::uint64_t kSmallDiskBytes = 128 << 20;

struct RunOptions {
  std::size_t machines = 5;
  std::size_t workers = 12;
  std::size_t every_nth_machine = 1;
  WorkerId high_id = 0;
  std::vector<std::string> settings;
  std::vector<FaultKind> faults{kWorkerFaults, kAgentFaults, kMachineFaults, kLinkFaults};
  unsigned seconds = 20;
  unsigned gap_ms = 400;
  unsigned longest_ms = 7000;
  unsigned report_seconds = 0;
  bool outgrow_mesh = false;
  bool rows_overflow = false;
  std::vector<Rule> must_check;
  fs::path record;
  LoadOptions load{.rate = 500, .large_one_in = 2000, .linger = 3};
};

Settings parse_settings(const std::vector<std::string>& assignments) {
  Settings settings;
  for (const std::string& assignment : assignments) {
    const std::size_t equals = assignment.find('=');
    const auto field =
        std::ranges::find(setting_fields(), assignment.substr(0, equals), &SettingField::name);
    if (equals == std::string::npos || field == setting_fields().end()) {
      throw std::runtime_error(fmt::format("--set {}: expected SETTING=VALUE", assignment));
    }
    test::must(field->set(settings, assignment.substr(equals + 1)));
  }
  return settings;
}

std::uint64_t bytes_under(const fs::path& folder) {
  std::uint64_t bytes = 0;
  std::error_code gone;
  for (fs::recursive_directory_iterator file(folder, gone); file != decltype(file)();
       file.increment(gone)) {
    if (const auto size = file->file_size(gone); !gone) bytes += size;
  }
  return bytes;
}

// One line of a soak's table: the most that any one process or machine uses now.
void report_usage(LocalFleet& fleet, Duration elapsed) {
  std::array<std::uint64_t, 6> most{};
  const auto raise = [&](std::size_t column, std::uint64_t value) {
    most.at(column) = std::max(most.at(column), value);
  };
  for (auto& [machine, host] : fleet.hosts()) {
    const Process::Usage agent = host.agent().usage();
    raise(0, agent.resident_bytes >> 10);
    raise(1, agent.descriptors);
    for (const auto& [id, service] : host.workers()) {
      const Process::Usage worker = service.usage();
      raise(2, worker.resident_bytes >> 10);
      raise(3, worker.descriptors);
    }
    raise(4, bytes_under(host.state_folder()) >> 10);
    raise(5, bytes_under(host.run_folder()) >> 10);
  }
  fmt::print("{:>7}{:>12}\n", elapsed / 1s, fmt::join(most, ""));
  std::fflush(stdout);
}

void hurt(LocalFleet& fleet, Faults& faults, const RunOptions& options) {
  if (options.report_seconds != 0) {
    fmt::print("seconds{:>12}\n", fmt::join(std::array{"agent KiB", "agent fds", "worker KiB",
                                                       "worker fds", "state KiB", "run KiB"},
                                            ""));
  }
  const Deadline start = Clock::now();
  Deadline next_report = start;
  std::ignore = fleet.run_until(
      [&] {
        faults.step();
        if (options.report_seconds != 0 && Clock::now() >= next_report) {
          next_report += options.report_seconds * 1s;
          report_usage(fleet, Clock::now() - start);
        }
        return false;
      },
      options.seconds * 1s);
}

// Makes a few workers behave as a fleet of that many ids.
void add_high_id(LocalFleet& fleet, WorkerId id) {
  fleet.edit(
      [&](Fleet& wider) { wider.workers.push_back({.id = id, .name = fmt::format("w{}", id)}); });
}

// Leaves the other machines with no workers, as mere relays.
void crowd_workers(LocalFleet& fleet, std::size_t every_nth_machine) {
  fleet.edit([&](Fleet& crowded) {
    for (WorkerEntry& worker : crowded.workers)
      worker.machine -= worker.machine % every_nth_machine;
  });
  for (const MachineEntry& machine : fleet.fleet().machines) fleet.publish(machine.id);
}

// A run that never meets what it is for proves nothing by passing.
bool reached_its_aims(const RunOptions& options, const Faults& faults, const Findings& findings) {
  bool reached = !options.outgrow_mesh || faults.outgrew_mesh();
  if (!reached) fmt::print("FAIL: the fleet did not grow from a mesh into a grid under faults\n");
  if (std::ranges::count(options.faults, kReplacements) +
          std::ranges::count(options.faults, kJoins) !=
      0) {
    fmt::print("{} retired machines were allowed to stop\n", faults.machines_discarded());
    if (faults.machines_stuck() != 0) fmt::print("FAIL: {} never were\n", faults.machines_stuck());
    reached &= faults.machines_stuck() == 0;
  }
  if (std::ranges::count(options.faults, kStandbys) != 0) {
    fmt::print("{}{} agents were stopped for a standby\n", faults.hand_overs() == 0 ? "FAIL: " : "",
               faults.hand_overs());
    reached &= faults.hand_overs() != 0;
  }
  for (const Rule rule : options.must_check) {
    const auto index = static_cast<std::size_t>(rule);
    if (findings.tallies.at(index).checked != 0) continue;
    fmt::print("FAIL: {} had nothing to check\n", kRuleNames.at(index));
    reached = false;
  }
  return reached;
}

std::map<std::string, Rule> rules_by_name() {
  std::map<std::string, Rule> rules;
  for (const std::string_view name : kRuleNames) rules.emplace(name, Rule(rules.size()));
  return rules;
}

// The parser's own description would print each value as a character.
std::string names_of(const auto& choices) {
  std::string names;
  for (const auto& [name, value] : choices) names += (names.empty() ? "{" : ",") + name;
  return names + "}";
}

bool run(const RunOptions& options) {
  const bool keep_record = !options.record.empty();
  const fs::path record =
      keep_record
          ? fs::absolute(options.record)
          : fs::temp_directory_path() / fmt::format("hearsay-chaos-{}-{}", getpid(), wall_now());
  if (fs::exists(record) && !fs::is_empty(record)) {
    throw std::runtime_error(fmt::format("{} already holds files", record.string()));
  }
  unsigned kinds = 0;
  for (const FaultKind kind : options.faults) kinds |= kind;

  if ((kinds & kJoins) != 0 && (kinds & (kFleetChanges | kReplacements | kRollingReboots |
                                         kMistakes | kClones | kKeyRotations)) != 0)
    throw std::runtime_error("joins do not go with faults that need every machine to have a file");
  const bool fills_disks = (kinds & kFullDisks) != 0;
  if (fills_disks && !enter_private_mounts())
    throw std::runtime_error("full disks need a user namespace, which this host does not allow");

  LocalFleet fleet({.plan = {.machines = options.machines,
                             .workers = options.workers,
                             .settings = parse_settings(options.settings)},
                    .load = options.load,
                    .record = record,
                    .disk_bytes = fills_disks ? kSmallDiskBytes : 0});
  if (options.high_id != 0) add_high_id(fleet, options.high_id);
  crowd_workers(fleet, options.every_nth_machine);
  fleet.run_for(kWarmUp);
  for (auto& [machine, host] : fleet.hosts()) host.back_up();

  Micros calm_from = wall_now();
  Micros sound_from = calm_from;
  Faults faults(fleet, kinds, options.load.seed, options.gap_ms * 1ms, options.longest_ms * 1ms);
  if (options.outgrow_mesh) faults.outgrow_mesh_after(options.seconds * 1s / 4);
  hurt(fleet, faults, options);
  faults.finish();
  constexpr unsigned kBeyondWorkers =
      (kHarmfulFaults & ~kWorkerFaults) | kRollingRestarts | kStandbys;
  if ((kinds & kHarmfulFaults) != 0) {
    fleet.run_for(kRecovery);
    if (faults.recover_if_advised()) {
      fmt::print("Most witnesses had empty disks, so the fleet was recovered.\n");
      fleet.run_for(kRecovery);
    }
    calm_from = wall_now();
  }
  // Rolling restarts alone are given no time to recover, so this starts right after the last.
  if ((kinds & kBeyondWorkers) != 0) sound_from = wall_now();
  fleet.run_for(kCalm);

  const Circumstances circumstances{
      .calm = wall_now() - calm_from,
      .sound = wall_now() - sound_from,
      .delivery_timeout = static_cast<Micros>(fleet.fleet().settings.delivery_timeout / 1us),
      .rows_overflow = options.rows_overflow,
      .queues_fill = fleet.fleet().settings.spill_quota < Settings().spill_quota,
      .exempt_workers = faults.changed_workers(),
      .retired_at = faults.retired_at(),
      .replaced = faults.replaced()};
  const Duration proxy_stall = fleet.longest_proxy_stall();
  const std::vector<Life> lives = fleet.finish();
  const Findings findings = judge(lives, circumstances);
  fmt::print("seed {}, {} faults; the proxy stalled for at most {} ms\n{}", options.load.seed,
             faults.count(), proxy_stall / 1ms, report(lives, findings));
  const bool passed = reached_its_aims(options, faults, findings) && findings.violated().empty();
  if (passed && !keep_record) {
    fs::remove_all(record);
  } else {
    fmt::print("The journals and logs are in {}\n", record.string());
  }
  return passed;
}

}  // namespace

void add_run_command(CLI::App& app, int& exit_status) {
  const std::map<std::string, FaultKind> kinds{
      {"workers", kWorkerFaults},    {"agents", kAgentFaults},        {"machines", kMachineFaults},
      {"links", kLinkFaults},        {"fleet", kFleetChanges},        {"keys", kKeyRotations},
      {"rolling", kRollingRestarts}, {"mistakes", kMistakes},         {"clones", kClones},
      {"reboots", kRollingReboots},  {"replacements", kReplacements}, {"blackouts", kBlackouts},
      {"disks", kFullDisks},         {"outages", kWideOutages},       {"joins", kJoins},
      {"standbys", kStandbys}};
  const auto options = std::make_shared<RunOptions>();
  CLI::App& command = *app.add_subcommand("run", "Hurt, heal and judge a fleet on this host");
  command.option_defaults()->always_capture_default();
  command.option_defaults()->take_last();
  command.add_option("--machines", options->machines)->check(CLI::PositiveNumber);
  command.add_option("--workers", options->workers)->check(CLI::PositiveNumber);
  command.add_option("--every-nth-machine", options->every_nth_machine, "Only these have workers")
      ->check(CLI::PositiveNumber);
  command.add_option("--high-id", options->high_id, "Add one more worker, with this id");
  command.add_option("--set", options->settings, "SETTING=VALUE, as in the fleet file")->take_all();
  command.add_option("--faults", options->faults, "Kinds of fault, with commas between")
      ->delimiter(',')
      ->take_all()
      ->transform(CLI::CheckedTransformer(kinds).description(names_of(kinds)));
  command.add_option("--seconds", options->seconds, "How long the faults go on");
  command.add_option("--gap-ms", options->gap_ms, "The mean time between faults")
      ->check(CLI::PositiveNumber);
  command.add_option("--longest-ms", options->longest_ms, "The longest that a fault lasts")
      ->check(CLI::PositiveNumber);
  command.add_flag("--outgrow-mesh", options->outgrow_mesh,
                   "Add a machine, and fail unless that turns a mesh into a grid");
  command.add_flag("--rows-overflow", options->rows_overflow,
                   "The memory bounds have no room for all rows, which then only take turns");
  command.add_option("--must-check", options->must_check, "Fail if these rules never apply")
      ->take_all()
      ->transform(CLI::CheckedTransformer(rules_by_name()).description(names_of(rules_by_name())));
  command.add_option("--report-seconds", options->report_seconds,
                     "Print the use of memory, descriptors and disk this often");
  command.add_option("--record", options->record, "Keep the journals and logs in this folder");
  options->load.add_to(command);
  command.callback([options, &exit_status] { exit_status = run(*options) ? 0 : 1; });
}

}  // namespace hearsay::chaos
