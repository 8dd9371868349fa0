#include "cli/hosts.hpp"

#include <fmt/format.h>

#include <map>
#include <sstream>

#include "base/error.hpp"
#include "fleet/address.hpp"
#include "fleet/create.hpp"
#include "fleet/text.hpp"

namespace hearsay::cli {
namespace {

Result<MachineEntry> parse_host(std::string_view line, const HostDefaults& defaults) {
  static const std::map<std::string, std::string MachineEntry::*> fields{
      {"name", &MachineEntry::name},
      {"zone", &MachineEntry::zone},
      {"listen", &MachineEntry::listen},
      {"metrics", &MachineEntry::metrics}};

  MachineEntry machine;
  std::istringstream words{std::string(line)};
  words >> machine.address;
  for (std::string word; words >> word;) {
    if (word == "short-lived" && !std::exchange(machine.short_lived, true)) continue;
    const std::size_t equals = word.find('=');
    const auto field = fields.find(word.substr(0, equals));
    if (field == fields.end() || equals >= word.size() - 1 || !(machine.*field->second).empty()) {
      return fail(Errc::bad_config, "unexpected " + quote(word) +
                                        "; give one host a line, then any of name=, zone=, "
                                        "listen=, metrics= and short-lived, once each");
    }
    machine.*field->second = word.substr(equals + 1);
  }
  return complete_machine(machine, defaults);
}

}  // namespace

Result<MachineEntry> complete_machine(MachineEntry machine, const HostDefaults& defaults) {
  const auto address = parse_address(machine.address, defaults.port);
  if (!address) return fail(address.error());
  if (address->is_wildcard()) {
    return fail(Errc::bad_config, "other machines cannot dial " + address->host);
  }
  machine.address = address->to_string();
  const bool by_name = !address->numeric && !address->is_loopback();
  if (machine.name.empty() && by_name && check_name(address->host)) machine.name = address->host;
  // Debian resolves a host's own name to 127.0.1.1, where no other machine could reach it.
  if (machine.listen.empty()) machine.listen = by_name ? "[::]" : machine.address;

  auto listen = parse_address(machine.listen, address->port);
  if (!listen) return fail(listen.error());
  machine.listen = listen->to_string();
  if (!machine.metrics.empty()) {
    const auto metrics = parse_address(machine.metrics);
    if (!metrics) return fail(metrics.error());
    machine.metrics = metrics->to_string();
  } else if (defaults.metrics_port != 0) {
    machine.metrics = Address{listen->host, defaults.metrics_port}.to_string();
  }
  for (const std::string& name : {machine.name, machine.zone}) {
    if (const auto valid = check_name(name); !name.empty() && !valid) return fail(valid.error());
  }
  return machine;
}

Result<std::vector<MachineEntry>> parse_hosts(std::string_view text, const std::string& source,
                                              const HostDefaults& defaults) {
  if (const auto cause = why_not_plain_text(text)) return fail(mistake_at(source, 1, *cause));
  std::vector<MachineEntry> machines;
  std::map<std::string, std::size_t> line_of;  // Addresses and names: only addresses have colons.
  for (const Line& line : content_lines(text)) {
    auto machine = parse_host(line.text, defaults);
    if (!machine) return fail(mistake_at(source, line.number, machine.error().detail));
    if (machine->name.empty()) machine->name = default_machine_name(machines.size());
    for (const std::string& value : {machine->address, machine->name}) {
      const auto [first, is_new] = line_of.try_emplace(value, line.number);
      if (is_new) continue;
      const auto cause = fmt::format("{} is already taken on line {}", quote(value), first->second);
      return fail(mistake_at(source, line.number, cause));
    }
    machines.push_back(std::move(*machine));
  }
  if (machines.empty()) return fail(Errc::bad_config, source + " lists no host");
  return machines;
}

}  // namespace hearsay::cli
