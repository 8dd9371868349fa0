#include "fleet/listing.hpp"

#include "fleet/text.hpp"

namespace hearsay {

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
