#include "fleet/listing.hpp"

#include <fmt/core.h>

#include "fleet/text.hpp"

namespace hearsay {

namespace {

using Kind = ListedName::Kind;

void add_line(std::string& listing, const ListedName& listed) {
  listing += fmt::format("{} {} {} {}", static_cast<char>(listed.kind), listed.id, listed.machine,
                         listed.name);
  listing += listed.moves != 0 ? fmt::format(" {}\n", listed.moves) : "\n";
}

// The order of the lines.
std::pair<bool, std::uint16_t> place_of(const ListedName& listed) {
  return {listed.kind != Kind::machine, listed.id};
}

}  // namespace

std::string format_listing(const Fleet& fleet) {
  std::string listing;
  for (const MachineEntry& machine : fleet.machines)
    add_line(listing, {Kind::machine, machine.id, machine.id, machine.name});
  for (const WorkerEntry& worker : fleet.workers) {
    add_line(listing, worker.retired
                          ? ListedName{Kind::retired, worker.id}
                          : ListedName{Kind::worker, worker.id, worker.machine, worker.name,
                                       static_cast<std::uint16_t>(worker.moves)});
  }
  return listing;
}

std::string merge_listings(std::string_view listing, std::string_view file) {
  std::string merged;
  merged.reserve(std::max(listing.size(), file.size()));
  std::optional<ListedName> known = take_listed_name(listing);
  std::optional<ListedName> other = take_listed_name(file);
  while (known || other) {
    const ListedName next =
        known && (!other || place_of(*known) <= place_of(*other)) ? *known : *other;
    if (next.kind != Kind::retired) add_line(merged, next);
    if (known && place_of(*known) == place_of(next)) known = take_listed_name(listing);
    if (other && place_of(*other) == place_of(next)) other = take_listed_name(file);
  }
  return merged;
}

std::optional<ListedName> take_listed_name(std::string_view& listing) {
  std::string_view line = take_until(listing, '\n');
  const std::string_view kind = take_until(line, ' ');
  const auto id = parse_number<std::uint16_t>(take_until(line, ' '));
  const auto machine = parse_number<MachineId>(take_until(line, ' '));
  const std::string_view name = take_until(line, ' ');
  const auto moves = parse_number<std::uint16_t>(line.empty() ? "0" : line);
  if (kind.size() != 1 || !id || !machine || !moves) return std::nullopt;
  return ListedName{static_cast<ListedName::Kind>(kind.front()), *id, *machine, name, *moves};
}

}  // namespace hearsay
