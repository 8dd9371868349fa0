// `hearsay init`.
#include <fmt/format.h>

#include <set>

#include "cli/capacity.hpp"
#include "cli/command.hpp"
#include "cli/hosts.hpp"
#include "cli/json.hpp"
#include "cli/table.hpp"
#include "fleet/create.hpp"
#include "fleet/files.hpp"
#include "fleet/settings.hpp"

namespace hearsay::cli {
namespace {

struct Options {
  std::string fleet;
  FleetPlan plan{.workers = 2};
  std::string host_file;
  std::vector<std::string> hosts;
  HostDefaults defaults;
  bool json = false;
};

std::vector<MachineEntry> listed_hosts(const Options& options) {
  if (!options.host_file.empty()) {
    const std::string file = options.host_file == "-" ? "/dev/stdin" : options.host_file;
    return must(parse_hosts(must(read_config(file, Readers::anyone)), file, options.defaults));
  }
  if (options.hosts.empty()) return {};
  return must(
      parse_hosts(fmt::to_string(fmt::join(options.hosts, "\n")), "--host", options.defaults));
}

// On the command line a relative path starts from the working folder, and in the file from the
// file's. Only where those differ is a path spelt anew.
std::filesystem::path as_written_in(const std::filesystem::path& file,
                                    const std::filesystem::path& given) {
  const std::filesystem::path here = std::filesystem::current_path();
  if (given.empty() || given.is_absolute() || folder_of(file) == here) return given;
  const std::filesystem::path whole = resolve_path(here, given);
  const std::filesystem::path inside = whole.lexically_relative(folder_of(file));
  return *inside.begin() == ".." ? whole : inside;
}

FleetPlan checked_plan(const Options& options) {
  FleetPlan plan = options.plan;
  plan.hosts = listed_hosts(options);
  if (plan.hosts.empty() && options.defaults.metrics_port != 0) {
    throw Failure(Exit::usage, "use --metrics for local machines and --metrics-port for hosts");
  }
  if (plan.hosts.empty() && options.defaults.port != HostDefaults{}.port) {
    throw Failure(Exit::usage, "--port is for --hosts or --host; local machines take free ports");
  }
  must(check_settings(plan.settings));
  for (std::set<std::string> seen; const std::string& name : plan.worker_names) {
    must_as_usage(check_name(name));
    if (!seen.insert(name).second) throw Failure(Exit::usage, "worker " + name + " is given twice");
  }
  for (auto* path : {&plan.key_file, &plan.state_dir, &plan.run_dir})
    *path = as_written_in(options.fleet, *path);
  return plan;
}

Exit run(const Options& options) {
  const FleetPlan plan = checked_plan(options);
  const Fleet fleet = must(plan_fleet(options.fleet, plan));
  if (weakly_canonical(std::filesystem::absolute(options.fleet)) ==
      weakly_canonical(fleet.key_file)) {
    throw Failure(Exit::usage, "the key file and the fleet file would both be " + options.fleet);
  }
  must(check_capacity(fleet));
  must(write_new_fleet(options.fleet, fleet));
  if (options.json) {
    print_json({{"fleet", std::filesystem::absolute(options.fleet).string()},
                {"id", format_fleet_id(fleet.id)},
                {"key_file", fleet.key_file.string()},
                {"state_dir", fleet.state_dir.string()},
                {"run_dir", fleet.run_dir.string()},
                {"machines", fleet.machines.size()},
                {"workers", fleet.workers.size()}});
    return Exit::ok;
  }
  fmt::print("Wrote {} with {} and {}, and the secret key {}.\n", options.fleet,
             counted(fleet.machines.size(), "machine"), counted(fleet.workers.size(), "worker"),
             fleet.key_file.string());
  if (plan.hosts.empty()) {
    fmt::print("Start it with: hearsay up -f {}\n", options.fleet);
  } else {
    fmt::print(
        "Copy both files to every machine, keeping the key private. On each, run:\n"
        "  hearsay agent -f {} --machine NAME\n",
        options.fleet);
  }
  if (fleet.is_joinable() && fleet.machines.size() < 3) {
    fmt::print(
        "Until it has three machines, it runs workers after a boot, or a first start on another\n"
        "host, only once you have run: hearsay fleet recover\n");
  } else if (fleet.machines.size() < 3 &&
             (!plan.hosts.empty() || !fleet.access.agent_user.empty())) {
    fmt::print(
        "If the log of {} then asks whether the fleet is new, run there: hearsay fleet recover\n",
        fleet.machines.front().name);
  }
  return Exit::ok;
}

void add_machine_options(CLI::App& command, Options& options) {
  auto* local = add_count_option(command, "--machines", options.plan.machines,
                                 "This many machines on free loopback ports; by default 1");
  auto* file = command.add_option("--hosts", options.host_file, "A list of hosts; - reads stdin")
                   ->type_name("FILE")
                   ->excludes(local);
  auto* hosts = add_list_option(command, "--host", options.hosts, "The same, given here")
                    ->excludes(local, file);
  const CLI::Range ports(1, 65535);
  command.add_option("--port", options.defaults.port, "For hosts without a port; by default 7400")
      ->check(ports.description(""))
      ->type_name("PORT")
      ->excludes(local);
  command.add_option("--metrics-port", options.defaults.metrics_port, "Serve metrics on each host")
      ->check(ports.description(""))
      ->type_name("PORT");
  command.add_flag("--metrics", options.plan.local_metrics, "Serve metrics on each local machine")
      ->excludes(file, hosts);
}

void add_access_options(CLI::App& command, Access& access) {
  const auto add = [&](const char* flag, std::string& value, const char* help) {
    return command.add_option(flag, value, help)->type_name("NAME")->group("Access");
  };
  auto* user = add("--agent-user", access.agent_user, "The user that agents run as");
  add("--worker-group", access.worker_group, "Its members may run workers, and ask")->needs(user);
  add("--observer-group", access.observer_group, "Its members may only ask")->needs(user);
}

void add_setting_options(CLI::App& command, Settings& settings) {
  for (const SettingField& field : setting_fields()) {
    std::string flag = "--" + std::string(field.name);
    std::ranges::replace(flag, '_', '-');
    const std::string usual = field.get(settings);
    const auto help = std::string(field.help) + (usual.empty() ? "" : " (" + usual + ")");
    add_parsed_option(command, flag, help,
                      [&](const std::string& text) { return field.set(settings, text); })
        ->type_name("VALUE")
        ->group("Settings");
  }
}

}  // namespace

void add_init(CLI::App& app) {
  auto [command, options] = add_command(app, "init", "Write a new fleet file and its key", run);
  options.fleet = "fleet.toml";
  command.get_option("--fleet")->description("The file to write; by default fleet.toml");
  add_machine_options(command, options);
  auto* count = add_count_option(command, "--workers", options.plan.workers,
                                 "Workers w0, w1, ... dealt out over the machines; by default 2");
  add_list_option(command, "--worker", options.plan.worker_names, "The same, with these names")
      ->excludes(count);
  add_json_flag(command, options.json);

  const auto add_path = [&app = command](const char* name, auto& path, const char* help) {
    app.add_option(name, path, help)->type_name("PATH")->group("Paths");
  };
  add_path("--key-file", options.plan.key_file, "The secret key (beside the fleet file)");
  add_path("--state-dir", options.plan.state_dir, "Records and spilled queues (beside it too)");
  add_path("--run-dir", options.plan.run_dir, "Shared memory (/dev/shm/hearsay-<fleet id>)");
  add_access_options(command, options.plan.access);
  add_setting_options(command, options.plan.settings);
  command.footer(
      "A host list has one machine a line, and # comments:\n"
      "  HOST[:PORT] [name=NAME] [zone=ZONE] [listen=HOST[:PORT]] [metrics=HOST:PORT]"
      " [short-lived]\n\n"
      "Examples:\n"
      "  hearsay init --machines 3 --workers 6\n"
      "  hearsay init --hosts hosts.txt --workers 4000 --state-dir /var/lib/hearsay");
}

}  // namespace hearsay::cli
