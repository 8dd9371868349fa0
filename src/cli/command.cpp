#include "cli/command.hpp"

#include <unistd.h>

#include <charconv>

#include "base/error.hpp"
#include "fleet/fleet.hpp"
#include "fleet/text.hpp"
#include "fleet/units.hpp"

namespace hearsay::cli {

CLI::App& make_group(CLI::App& group) {
  group.require_subcommand(0, 1);
  group.callback([&group] {
    if (!group.get_subcommands().empty()) return;
    const CLI::App* root = &group;
    while (root->get_parent() != nullptr) root = root->get_parent();
    std::fputs(root->help().c_str(), stderr);  // The help of the innermost command named.
    throw CLI::RuntimeError(static_cast<int>(Exit::usage));
  });
  return group;
}

void add_fleet_option(CLI::App& command, std::string& file) {
  constexpr const char* kPackaged = "/etc/hearsay/fleet.toml";
  const bool is_packaged = access("fleet.toml", F_OK) != 0 && access(kPackaged, F_OK) == 0;
  file = is_packaged ? kPackaged : "fleet.toml";
  if (command.get_name() != "init" && access(file.c_str(), F_OK) != 0 &&
      access(run_dir_without_file().c_str(), F_OK) == 0)
    file = run_dir_without_file();
  command
      .add_option("-f,--fleet", file,
                  "The fleet file or run folder; by default fleet.toml, here or in /etc/hearsay")
      ->envname("HEARSAY_FLEET")
      ->type_name("FILE");
}

CLI::Option* add_parsed_option(CLI::App& command, const std::string& name, const std::string& help,
                               std::function<Result<>(const std::string&)> accept) {
  return command.add_option_function<std::string>(
      name,
      [name, accept = std::move(accept)](const std::string& text) {
        if (const auto accepted = accept(text); !accepted) {
          throw CLI::ValidationError(name, accepted.error().message());
        }
      },
      help);
}

CLI::Option* add_text_option(CLI::App& command, const std::string& name,
                             std::optional<std::string>& value, const std::string& help) {
  return command.add_option_function<std::string>(
      name, [&value](const std::string& text) { value = text; }, help);
}

CLI::Option* add_duration_option(CLI::App& command, const std::string& name,
                                 std::optional<Duration>& value, const std::string& help) {
  const auto accept = [&value](const std::string& text) {
    return parse_duration(text).map([&](Duration parsed) { value = parsed; });
  };
  return add_parsed_option(command, name, help, accept)->type_name("TIME");
}

// CLI11's own conversion would read "010" as eight, and "-1" as a very large count.
CLI::Option* add_count_option(CLI::App& command, const std::string& name, std::size_t& value,
                              const std::string& help) {
  const auto accept = [&value](const std::string& text) -> Result<> {
    const auto count = parse_number<std::size_t>(trim(text));
    if (!count) return fail(Errc::invalid_argument, quote(text) + " is not a whole number");
    value = *count;
    return {};
  };
  return add_parsed_option(command, name, help, accept)->type_name("N");
}

CLI::Option* add_list_option(CLI::App& command, const std::string& name,
                             std::vector<std::string>& values, const std::string& help) {
  return command.add_option(name, values, help)
      ->delimiter(',')
      ->allow_extra_args(false)
      ->transform([](const std::string& text) { return std::string(trim(text)); })
      ->type_name("A,B");
}

void add_tag_option(CLI::App& command, std::uint64_t& tag) {
  const auto accept = [&tag](const std::string& text) -> Result<> {
    const bool is_hex = text.starts_with("0x");
    const char* const end = text.data() + text.size();
    const auto [stop, error] =
        std::from_chars(text.data() + (is_hex ? 2 : 0), end, tag, is_hex ? 16 : 10);
    if (error == std::errc() && stop == end) return {};
    return tl::unexpected(
        Error{Errc::invalid_argument, "a tag is a number of up to 64 bits, such as 7 or 0x1f"});
  };
  add_parsed_option(command, "--tag", "A number that the receiver sees, such as a trace's id",
                    accept)
      ->type_name("NUMBER");
}

void add_json_flag(CLI::App& command, bool& json) {
  command.add_flag("--json", json, "Print JSON, one object a line");
}

void add_machine_option(CLI::App& command, std::string& machine, const std::string& help) {
  command.add_option("-m,--machine", machine, help)->envname("HEARSAY_MACHINE")->type_name("NAME");
}

void add_view_options(CLI::App& command, ViewOptions& options) {
  add_machine_option(command, options.machine);
  add_json_flag(command, options.json);
}

Deadline deadline_after(std::optional<Duration> timeout) {
  const Deadline now = Clock::now();
  return timeout && *timeout < kNever - now ? now + *timeout : kNever;
}

}  // namespace hearsay::cli
