// What every command is built from.
#pragma once

#include <CLI/App.hpp>
#include <CLI/Config.hpp>
#include <CLI/Formatter.hpp>
#include <optional>

#include "cli/failure.hpp"

namespace hearsay::cli {

void add_init(CLI::App& app);
void add_agent(CLI::App& app);
void add_leave(CLI::App& app);
void add_up(CLI::App& app);
void add_upgrade(CLI::App& app);
void add_status(CLI::App& app);
void add_send(CLI::App& app);
void add_receive(CLI::App& app);
void add_queries(CLI::App& app);
void add_groups(CLI::App& app);
void add_state(CLI::App& app);
void add_log(CLI::App& app);
void add_snapshot(CLI::App& app);
void add_restore(CLI::App& app);
void add_health(CLI::App& app);
void add_slow(CLI::App& app);
void add_request(CLI::App& app);
void add_purge(CLI::App& app);
void add_why(CLI::App& app);
void add_fleet(CLI::App& app);
void add_key(CLI::App& app);
void add_demo(CLI::App& app);
void add_dashboard(CLI::App& app);

// For a word that only leads to commands, such as "fleet". Given alone, it lists them.
CLI::App& make_group(CLI::App& group);

void add_fleet_option(CLI::App& command, std::string& file);
void add_machine_option(
    CLI::App& command, std::string& machine,
    const std::string& help = "Whose agent to ask; by default the first that runs on this host");

template <class Options>
struct Command {
  CLI::App& app;
  Options& options;  // Lives as long as `app`.
};

// Adds a command with a --fleet option, which calls `run` once the command line is parsed.
template <class Options>
Command<Options> add_command(CLI::App& parent, const std::string& name, const std::string& summary,
                             Exit (*run)(const Options&)) {
  auto options = std::make_shared<Options>();
  CLI::App& command = *parent.add_subcommand(name, summary);
  if constexpr (requires { options->fleet; }) add_fleet_option(command, options->fleet);
  command.callback([options, run] {
    const Exit code = run(*options);
    flush_output();
    if (code != Exit::ok) throw CLI::RuntimeError(static_cast<int>(code));
  });
  return {command, *options};
}

// An option whose text `accept` parses and stores. A refusal becomes a usage error.
CLI::Option* add_parsed_option(CLI::App& command, const std::string& name, const std::string& help,
                               std::function<Result<>(const std::string&)> accept);
// Tells an empty text, as from an unset shell variable, from none.
CLI::Option* add_text_option(CLI::App& command, const std::string& name,
                             std::optional<std::string>& value, const std::string& help);
CLI::Option* add_duration_option(CLI::App& command, const std::string& name,
                                 std::optional<Duration>& value, const std::string& help);
CLI::Option* add_count_option(CLI::App& command, const std::string& name, std::size_t& value,
                              const std::string& help);
// Names separated by commas. The option may be repeated.
CLI::Option* add_list_option(CLI::App& command, const std::string& name,
                             std::vector<std::string>& values, const std::string& help);
void add_tag_option(CLI::App& command, std::uint64_t& tag);
void add_json_flag(CLI::App& command, bool& json);

// The options of a command that asks an agent on this host.
struct ViewOptions {
  std::string fleet;
  std::string machine;
  bool json = false;
};
void add_view_options(CLI::App& command, ViewOptions& options);

// The default `--timeout` of the commands about published state.
inline constexpr Duration kStateTimeout = std::chrono::seconds(10);

// Never, if there is no timeout.
Deadline deadline_after(std::optional<Duration> timeout);

}  // namespace hearsay::cli
