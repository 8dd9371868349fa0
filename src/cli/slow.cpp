// `hearsay slow`.
#include <fmt/format.h>

#include "base/levels.hpp"
#include "cli/command.hpp"
#include "cli/json.hpp"
#include "cli/table.hpp"
#include "client/surveying.hpp"
#include "http/survey_json.hpp"

namespace hearsay::cli {
namespace {

constexpr std::size_t kMostLackingNamed = 8;

struct Options : ViewOptions {
  std::optional<Duration> over;
};

std::string in_ms(const Json& figure) {
  const auto ms = figure.get<double>();
  return fmt::format("{:.{}f} ms", ms, ms >= 100 ? 0 : ms >= 10 ? 1 : 2);
}

std::string describe_place(const Json& cause) {
  const auto kind = cause["kind"].get<std::string>();
  if (kind == "worker") return "worker " + cause["worker"].get<std::string>();
  const auto machines = cause["machines"].get<std::vector<std::string>>();
  if (kind == "machine") return "machine " + machines[0];
  return kind == "link" ? fmt::format("the link between {} and {}", machines[0], machines[1])
                        : fmt::format("the way from {} to {}", machines[0], machines[1]);
}

void print_answer(const Json& answer) {
  if (answer["messages"] == 0)
    return fmt::print("No message has been read in the last {} s.\n", kSurveyedSeconds);
  const auto over = answer["over_ms"].get<Time>();
  fmt::print("In the last {} s, half of the messages waited at most {}, and 99% at most {}.\n",
             kSurveyedSeconds, in_ms(answer["p50_ms"]), in_ms(answer["p99_ms"]));
  fmt::print("{:.3g}% waited over {} ms.\n", answer["percent_over"].get<double>(), over);
  Table stages({"STAGE", "TYPICAL", "SLOWEST 1%", "WAITING"});
  for (const auto& [name, meaning] : kStageNames) {
    const Json& typical = answer["typical_ms"][name];
    const Json& slowest = answer["slowest_ms"][name];
    if (typical >= 0.005 || slowest >= 0.005)
      stages.add({std::string(name), in_ms(typical), in_ms(slowest), std::string(meaning)});
  }
  stages.print_section();
  Table causes({"CAUSE", "STAGE", "HOLDS UP", "BY ABOUT"});
  for (const Json& cause : answer["causes"]) {
    causes.add({describe_place(cause), cause["stage"],
                fmt::format("{:.3g}% of all messages", cause["percent"].get<double>()),
                in_ms(cause["delay_ms"])});
  }
  causes.print_section();
  if (causes.empty())
    fmt::print("\nNo worker, machine or link keeps holding messages up for over {} ms.\n", over);
  if (answer["causes_cut"] == true) fmt::print("There may be lesser causes besides.\n");
}

void warn_of_lacking(const Json& answer, const FleetWaits& survey) {
  auto lacking = answer["lacking"].get<std::vector<std::string>>();
  const std::size_t count = lacking.size();
  lacking.resize(std::min(count, kMostLackingNamed));
  warn(fmt::format("this answer lacks what was read on {} of {}: {}{}{}", count,
                   counted(answer["machines"], "machine"), fmt::join(lacking, ", "),
                   count > lacking.size() ? " and others" : "",
                   survey.level < kLevel8
                       ? ". Other machines can be asked once `hearsay fleet finalize` has run"
                       : ""));
}

Exit run(const Options& options) {
  const Time over = options.over.value_or(Duration(kUsuallySlowOver)).count();
  if (over < kLeastDelay || over > kLongestSlowOver)
    throw Failure(Exit::usage, "--over must be from 1ms to 10s");
  Names names(options.fleet, options.machine);
  const Status status = observe(names)->status();
  const FleetWaits survey = must(take_survey(names.agent().view));
  names.reload();
  const Json answer = http::survey_json(
      survey, over, status, [&](WorkerId id) { return names.worker(id); },
      [&](MachineId id) { return names.machine(id); });
  options.json ? print_json(answer) : print_answer(answer);
  if (!answer["lacking"].empty()) warn_of_lacking(answer, survey);
  if (!answer["causes"].empty()) return Exit::no;
  return answer["lacking"].empty() ? Exit::ok : Exit::no_view;
}

}  // namespace

void add_slow(CLI::App& app) {
  auto [command, options] = add_command(
      app, "slow", "Show how long the fleet's messages wait, and what holds them up", run);
  add_duration_option(command, "--over", options.over,
                      "Name what holds messages up for longer than this; by default 20ms");
  add_view_options(command, options);
  command.footer("Exits with 1 if it names a cause, and otherwise with 4 if it lacks a machine.");
}

}  // namespace hearsay::cli
