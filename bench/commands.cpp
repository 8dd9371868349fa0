#include "bench/commands.hpp"

#include <fmt/format.h>

#include <CLI/CLI.hpp>

#include "bench/load/failure.hpp"
#include "bench/results/brief.hpp"
#include "bench/run/children.hpp"
#include "bench/run/fleets.hpp"
#include "fleet/units.hpp"

namespace hearsay::bench {
namespace {

struct Arguments {
  Plan plan;
  RunOptions run;
  FleetPart part;
  bool json = false;
  bool brief = false;
  bool per_host = false;

  // Those that are unset depend on the test.
  std::optional<std::uint32_t> workers;
  std::optional<std::uint32_t> machines;
  std::uint64_t messages = 10'000'000;
  std::vector<std::string> failing;
  std::vector<std::string> outages;
  bool whole_job = false;
  std::optional<std::uint32_t> zones;
  std::string event_resolution;
  std::string agent_memory;
  std::string state_dir;

  std::filesystem::path new_fleet;
  std::string hosts;
  std::uint32_t machines_per_host = 1;
  std::uint16_t port = 7400;

  std::vector<std::filesystem::path> merge;
};

template <class Enum, std::size_t Count>
void add_choice(CLI::App& app, const std::string& name, Enum& value,
                const std::array<const char*, Count>& choices, const std::string& help) {
  const std::vector<std::string> names(choices.begin(), choices.end());
  const auto choose = [&value, &choices](const std::string& chosen) {
    value = static_cast<Enum>(std::find(choices.begin(), choices.end(), chosen) - choices.begin());
  };
  app.add_option_function<std::string>(name, choose, help)
      ->check(CLI::IsMember(names))
      ->default_str(names[static_cast<std::size_t>(value)]);
}

// Unlike CLI::Range, this refuses NaN.
CLI::Validator between(double low, double high) {
  const std::string range = fmt::format("{} to {}", low, high);
  const auto check = [=](const std::string& text) {
    double value = 0;
    const bool fits = CLI::detail::lexical_cast(text, value) && value >= low && value <= high;
    return fits ? "" : fmt::format("\"{}\" is not a number from {}", text, range);
  };
  return {check, ""};
}

template <class Value>
CLI::Option* add_number(CLI::App& app, const char* name, Value& value, double low, double high,
                        const char* help) {
  return app.add_option(name, value, help)->check(between(low, high))->capture_default_str();
}

void add_shape_options(CLI::App& app, Plan& plan) {
  app.option_defaults()->group("Shapes of traffic");
  add_number(app, "--fan-in", plan.fan_in, 0, 1, "The share of messages that go to a collector");
  app.add_option("--collectors", plan.collectors, "By default one worker in 100, and at least one")
      ->check(between(1, kMaxWorkers));
  add_number(app, "--clock-share", plan.clock_share, 0, 1,
             "The share of messages that all workers send at the same moments");
  add_number(app, "--clock-ms", plan.clock_ms, 1, 60'000, "The time between those moments");
  app.add_option("--chains", plan.chains,
                 "Also run chains of calls with so many hops: 2 is a request and its reply")
      ->delimiter(',')
      ->check(between(2, 1000));
  add_number(app, "--chain-rate", plan.chain_rate, 0, 1e6,
             "Chains of each length that a worker starts in a second");
  add_number(app, "--senders", plan.senders, 1, kMaxWorkers, "Of a stream, into one receiver");
  add_number(app, "--receivers", plan.receivers, 1, kMaxWorkers, "Of each payload of a stream");
  add_number(app, "--threads", plan.threads, 1, kMostThreads, "That send a stream on one handle");
}

void add_load_options(CLI::App& app, Arguments& args) {
  Plan& plan = args.plan;
  const auto number = [&](const char* name, auto& value, double low, double high,
                          const char* help) {
    return add_number(app, name, value, low, high, help);
  };
  app.option_defaults()->group("The load");
  app.add_flag("--whole-job", args.whole_job,
               "--queries and --publish 4096, and --zones 3 for a new fleet");
  add_choice(app, "--test", plan.test, kTestNames, "What to run");
  number("--rate", plan.rate, 0, 1e7, "Messages a second from each worker");
  add_choice(app, "--pattern", plan.pattern, kPatternNames, "How receivers are drawn");
  app.add_option("--payload", plan.payload, "Bytes in every message; by default a mix of sizes")
      ->check(between(0, 1 << 30));
  number("--seconds", plan.seconds, 1, 86'400,
         "Of each window; a backlog takes as long as it needs");
  number("--windows", plan.windows, 1, 100, "Windows in a row, each reported");
  number("--warmup", plan.warmup, 0, 3600, "Seconds before the first window");
  number("--seed", plan.seed, 0, 0x1p64, "Decides times, receivers, sizes and faults");
  number("--burst", plan.burst, 1, 1e6, "Messages sent at once, at the same mean rate");
  number("--reply-share", plan.reply_share, 0, 1, "The share of messages that are answered");
  number("--quiet-share", plan.quiet_share, 0, 1, "The share of workers that are quiet");
  number("--quiet-rate", plan.quiet_rate, 0, 1e7, "Messages a second from, and to, each of those");
  app.add_flag("--tick", plan.tick, "Call tick before every send");
  number("--tick-rate", plan.tick_rate, 0, 1e6, "Calls of tick a second by each worker");
  number("--peak", plan.peak, 0.01, 100, "Multiply the rate by this,");
  number("--peak-from", plan.peak_from, 0, 86'400,
         "from this second since the start of the warm-up");
  number("--send-slack-us", plan.send_slack_us, 0, 1e6,
         "How late a worker's timer may fire, so that sends bunch. Lateness counts as waiting");
  number("--messages", args.messages, 1, 1e12, "The size of the backlog, for --test backlog");
  app.add_flag("--queries", plan.queries,
               "Run a coordinator and a dashboard, fail a few workers, and score the answers");
  app.add_flag("--alternate-queries", plan.alternate_queries,
               "Ask only in every second window, fail no workers, and compare the waits");
  number("--query-rate", plan.query_rate, 1, 1e7, "The coordinator's questions a second");
  number("--silence-ms", plan.silence_ms, 400, 1500, "The dashboard's threshold for silence");
  number("--publish", plan.publish, 0, 8 << 20,
         "Bytes of state that each worker publishes a second, while an observer fetches");
  app.add_flag("--alternate-publish", plan.alternate_publish,
               "Do that only in every second window, and compare the waits");

  add_shape_options(app, plan);

  app.option_defaults()->group("The run");
  number("--generator-seconds", args.run.generator_seconds, 0, 3600,
         "First run the load with no messaging for this long, to measure its own CPU");
  app.add_option("--start-timeout", args.run.start_timeout, "Seconds to wait for every machine")
      ->check(between(1, 86'400))
      ->type_name("UINT")
      ->default_str(std::to_string(args.run.start_timeout.count()));
  app.add_flag("--spin", args.run.spin, "Agents never sleep, as with `hearsay agent --spin`");
  app.add_flag("--verbose", args.run.verbose, "Show all that the agents log");
  app.add_flag("--json", args.json, "Print the figures as one line of JSON");
  app.add_flag("--brief", args.brief, "Print the main figures as one line, after any JSON");
  app.add_flag("--per-host", args.per_host, "Add every host's own figures");
  app.add_option("--output", args.part.output, "Write this host's raw result here, for --merge")
      ->check([](const std::string& file) { return CLI::ExistingDirectory(folder_of(file)); })
      ->type_name("FILE");
}

void add_fleet_options(CLI::App& app, Arguments& args) {
  app.option_defaults()->group("A real fleet (run on every host, with the same load)");
  auto* fleet = app.add_option("--fleet", args.part.fleet, "The fleet file")->type_name("FILE");
  auto* machine = app.add_option("--machine", args.part.machines, "This host's machines, by name")
                      ->delimiter(',')
                      ->needs(fleet);
  app.add_option("--host-index", args.part.host_index,
                 "Or by this host's place among the fleet file's hosts, from 0")
      ->needs(fleet)
      ->excludes(machine);
  app.add_option("--leader", args.part.leader, "The leading host; by default the first machine's")
      ->needs(fleet);
  app.add_flag("--lead", args.part.lead, "This is the host that --leader names")->needs(fleet);
  app.add_option("--control-port", args.part.control_port, "The leader's UDP and TCP port")
      ->check(between(1, 65'535))
      ->capture_default_str();
  const auto set_churn = [&plan = args.plan](const std::string& percent) {
    plan.whole_churn = percent.empty();
    if (!plan.whole_churn && !CLI::detail::lexical_cast(percent, plan.churn))
      throw BadUsage(fmt::format("--churn: \"{}\" is not a number", percent));
  };
  app.add_option_function<std::string>(
         "--churn", set_churn,
         "Percent of the workers that start again each second, a fifth of them elsewhere or under "
         "a new name. With no number: 0.3, --replace 10, and an upgrade in ten batches")
      ->expected(0, 1)
      ->type_name("[PERCENT]");
  app.add_option(
      "--replace", args.plan.replace,
      "Percent of the machines that new ones replace within the run, half of them without warning");
  app.add_option("--upgrade-batch", args.plan.upgrade_batch,
                 "Restart every agent once, so many at a time");
  app.add_option("--failing", args.failing,
                 "Ids of machines that will be failed, such as 7,20-29, or 0-99/3 for every third: "
                 "their messages count apart")
      ->delimiter(',');
  app.add_option("--outage", args.outages,
                 "Fail them from here: kill, power, freeze, restart or rolling, then from and "
                 "until which second "
                 "since the start of the warm-up, as in power:20:28")
      ->type_name("KIND:FROM:UNTIL")
      ->delimiter(',');
  auto* merge = app.add_option("--merge", args.merge, "Run nothing: merge hosts' raw results")
                    ->type_name("FILE")
                    ->excludes(fleet);

  app.option_defaults()->group("A new fleet (on this host, or for --make-fleet)");
  app.add_option("--workers", args.workers,
                 "By default 8 a machine, or as many as a stream or ping-pong needs")
      ->check(between(2, kMaxWorkers))
      ->excludes(fleet);
  app.add_option("--machines", args.machines, "By default one for 8 workers, and at least 2")
      ->check(between(1, kMaxMachines))
      ->excludes(fleet);
  app.add_option("--event-resolution", args.event_resolution,
                 "Such as 0 or 20ms; by default chosen from the fleet's size")
      ->excludes(fleet);
  app.add_option("--zones", args.zones, "Deal the machines in turn to so many zones")
      ->check(between(0, kMaxMachines))
      ->excludes(fleet);
  app.add_option("--agent-memory", args.agent_memory, "Such as 1GiB, for many workers a machine")
      ->excludes(fleet);
  app.add_option("--state-dir", args.state_dir, "Where agents keep their records and spill queues")
      ->type_name("FOLDER")
      ->excludes(fleet);
  auto* make = app.add_option("--make-fleet", args.new_fleet,
                              "Run nothing: write this fleet file and its key, for every host")
                   ->type_name("FILE")
                   ->excludes(fleet, merge);
  auto* hosts =
      app.add_option("--hosts", args.hosts, "Their names, with {} for 0, 1, ...")->needs(make);
  app.add_option("--machines-per-host", args.machines_per_host, "Agents on each of them")
      ->check(between(1, kMaxMachines))
      ->capture_default_str()
      ->needs(hosts);
  app.add_option("--port", args.port, "The port of each host's first agent")
      ->capture_default_str()
      ->needs(hosts);
}

std::vector<MachineId> parse_machine_ranges(const std::vector<std::string>& ranges) {
  std::set<MachineId> machines;
  for (const std::string& text : ranges) {
    const std::size_t slash = text.find('/');
    const std::string range = text.substr(0, slash);
    MachineId step = 1;
    const std::size_t dash = range.find('-');
    MachineId first = 0;
    MachineId last = 0;
    if (!CLI::detail::lexical_cast(range.substr(0, dash), first) ||
        !CLI::detail::lexical_cast(range.substr(dash + 1), last) || first > last ||
        last >= kMaxMachines ||
        (slash != text.npos && !CLI::detail::lexical_cast(text.substr(slash + 1), step)) ||
        step == 0) {
      throw BadUsage(fmt::format("--failing: \"{}\" is not a machine's id, or a range", text));
    }
    for (std::size_t machine = first; machine <= last; machine += step)
      machines.insert(static_cast<MachineId>(machine));
  }
  return {machines.begin(), machines.end()};
}

Outage parse_outage(const std::string& text) {
  const std::vector<std::string> parts = CLI::detail::split(text, ':');
  const auto* const kind = std::ranges::find(kOutageNames, parts.at(0));
  const auto time_of = [&](std::size_t part) {
    double seconds = -1;
    if (kind == kOutageNames.end() || parts[0] == "outside" || parts.size() != 3 ||
        !CLI::detail::lexical_cast(parts[part], seconds) ||
        !(seconds >= 0 && seconds <= kSecondsInTenths)) {
      throw BadUsage(fmt::format(
          "--outage: \"{}\" is not kill, power, freeze, restart or rolling with two times "
          "from 0 to {} s, as in power:20:28",
          text, kSecondsInTenths));
    }
    return RunTime(std::llround(seconds * 1e9));
  };
  return {static_cast<Outage::Kind>(kind - kOutageNames.begin()), time_of(1), time_of(2)};
}

Plan complete_plan(const Arguments& args) {
  constexpr std::uint32_t kBacklogPayload = 256;
  constexpr std::uint32_t kOneToOnePayload = 128;
  constexpr std::uint32_t kLongestBacklogSeconds = 3600;
  constexpr std::uint32_t kWholeJobState = 4096;
  Plan plan = args.plan;
  plan.queries |= args.whole_job;
  if (args.whole_job && plan.publish == 0) plan.publish = kWholeJobState;
  plan.failing = parse_machine_ranges(args.failing);
  for (const std::string& outage : args.outages) plan.outages.push_back(parse_outage(outage));
  if (plan.test == Workload::backlog) {
    plan.backlog = args.messages;
    plan.seconds = kLongestBacklogSeconds;
    plan.payload = plan.payload.value_or(kBacklogPayload);
  } else if (plan.test != Workload::load) {
    plan.payload = plan.payload.value_or(kOneToOnePayload);
  }
  return plan;
}

FleetPlan plan_fleet(const Arguments& args) {
  constexpr std::uint32_t kWorkersOnMachine = 8;
  constexpr std::uint32_t kWholeJobZones = 3;
  FleetPlan fleet;
  fleet.zones = args.zones.value_or(args.whole_job ? kWholeJobZones : 0);
  const Plan& plan = args.plan;
  const std::uint32_t ends = plan.senders + plan.receivers;
  fleet.machines = args.machines.value_or(
      std::max(1 + plan.receivers, args.workers.value_or(ends) / kWorkersOnMachine));
  fleet.workers =
      args.workers.value_or(plan.open_loop() ? fleet.machines * kWorkersOnMachine : ends);
  if (!args.state_dir.empty()) fleet.state_dir = std::filesystem::absolute(args.state_dir);
  if (!args.event_resolution.empty()) {
    const auto resolution = parse_duration(args.event_resolution);
    if (!resolution) throw BadUsage("--event-resolution: " + resolution.error().message());
    fleet.settings.event_resolution = *resolution;
  }
  if (!args.agent_memory.empty()) {
    const auto bytes = parse_size(args.agent_memory);
    if (!bytes) throw BadUsage("--agent-memory: " + bytes.error().message());
    fleet.settings.agent_memory = *bytes;
  }
  if (!args.hosts.empty()) {
    fleet.hosts = machines_on_hosts(args.hosts, static_cast<std::uint32_t>(fleet.machines),
                                    args.machines_per_host, args.port);
  }
  return fleet;
}

std::optional<Report> obtain_report(const Arguments& args) {
  if (!args.merge.empty()) return merge_files(args.merge);
  if (!args.new_fleet.empty()) {
    const Fleet fleet = must(create_fleet(args.new_fleet, plan_fleet(args)));
    fmt::print(stderr, "Copy {} and {} to every host.\n",
               std::filesystem::absolute(args.new_fleet).string(), fleet.key_file.string());
    return std::nullopt;
  }
  catch_interrupts();
  if (!args.part.fleet.empty()) return run_fleet_part(complete_plan(args), args.part, args.run);
  Report report = run_here(complete_plan(args), plan_fleet(args), args.run);
  if (!args.part.output.empty()) save_report(report, args.part.output);
  return report;
}

Exit run(const Arguments& args) {
  const auto report = obtain_report(args);
  if (!report) return Exit::ok;
  const Summary summary = summarise(*report, args.per_host);
  if (args.json) fmt::print("{}\n", summary.dump());
  if (args.brief) fmt::print("{}", format_brief(summary));
  if (!args.json && !args.brief) fmt::print("{}", format_summary(summary));
  if (std::fflush(stdout) != 0) throw_errno("cannot write to standard output");
  return clean(summary) ? Exit::ok : Exit::no;
}

int complain(Exit code, std::string_view message) {
  std::fputs(fmt::format("hearsay: {}\n", message).c_str(), stderr);
  return static_cast<int>(code);
}

}  // namespace

int run_command(int argc, char** argv, const std::map<std::string, MakePeer>& peers) {
  Arguments args;
  CLI::App app("Measure waits, CPU and memory under a checked load", "hearsay bench");
  add_load_options(app, args);
  if (!peers.empty()) {
    const auto choose = [&](const std::string& name) { args.run.peer = peers.at(name); };
    app.add_option_function<std::string>("--system", choose, "What to run the load through")
        ->check(CLI::IsMember(peers));
  }
  add_fleet_options(app, args);
  app.footer(
      "Exits with 1 if a machine did not report, a process crashed,\n"
      "a promise was broken, or a message between healthy workers was refused or lost.");
  try {
    app.parse(argc, argv);
    return static_cast<int>(run(args));
  } catch (const CLI::Success& request) {
    return app.exit(request);
  } catch (const CLI::ParseError& error) {
    return complain(Exit::usage, fmt::format("{}\nRun with --help for usage.", error.what()));
  } catch (const Failure& failure) {
    return complain(failure.code(), failure.what());
  } catch (const std::exception& error) {
    return complain(Exit::system, error.what());
  }
}

}  // namespace hearsay::bench
