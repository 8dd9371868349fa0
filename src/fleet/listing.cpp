#include "fleet/listing.hpp"

#include <fmt/core.h>

#include "fleet/text.hpp"

namespace hearsay {

std::string format_listing(const Fleet& fleet) {
  std::string listing;
  const auto add = [&](ListedName::Kind kind, const auto& entry, MachineId machine) {
    listing += fmt::format("{} {} {} {}\n", static_cast<char>(kind), entry.id, machine, entry.name);
  };
  for (const MachineEntry& machine : fleet.machines) {
    add(ListedName::Kind::machine, machine, machine.id);
  }
  for (const WorkerEntry& worker : fleet.workers) {
    if (!worker.retired) add(ListedName::Kind::worker, worker, worker.machine);
  }
  return listing;
}

std::optional<ListedName> take_listed_name(std::string_view& listing) {
  std::string_view line = take_until(listing, '\n');
  const std::string_view kind = take_until(line, ' ');
  const auto id = parse_number<std::uint16_t>(take_until(line, ' '));
  const auto machine = parse_number<MachineId>(take_until(line, ' '));
  if (kind.size() != 1 || !id || !machine) return std::nullopt;
  return ListedName{static_cast<ListedName::Kind>(kind.front()), *id, *machine, line};
}

}  // namespace hearsay
