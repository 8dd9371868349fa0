#include "agent/given_entry.hpp"

#include "fleet/files.hpp"
#include "fleet/text.hpp"

namespace hearsay::agent {
namespace {

constexpr std::string_view kGivenEntryName = "joined-with";
constexpr std::array kGivenTexts{&MachineEntry::address, &MachineEntry::listen,
                                 &MachineEntry::metrics, &MachineEntry::zone};

}  // namespace

std::optional<MachineEntry> load_given_entry(const std::filesystem::path& state) {
  const Result<std::string> text = read_config(state / kGivenEntryName, Readers::anyone);
  if (!text) return std::nullopt;
  MachineEntry given;
  std::string_view rest = *text;
  for (const auto field : kGivenTexts) given.*field = take_until(rest, '\n');
  given.short_lived = rest == "short-lived\n";
  if (!given.short_lived && rest != "lasting\n") return std::nullopt;
  return given;
}

Result<> save_given_entry(const std::filesystem::path& state, const MachineEntry& given) {
  std::string text;
  for (const auto field : kGivenTexts) text += given.*field + '\n';
  text += given.short_lived ? "short-lived\n" : "lasting\n";
  // A restart must not need room on the disk.
  if (read_config(state / kGivenEntryName, Readers::anyone) == text) return {};
  return write_config(state / kGivenEntryName, text, Readers::anyone);
}

MachineEntry with_changes(const MachineEntry& entry, const MachineEntry& last_given,
                          const MachineEntry& given) {
  MachineEntry changed = entry;
  for (const auto field : kGivenTexts) {
    if (given.*field != last_given.*field) changed.*field = given.*field;
  }
  if (given.short_lived != last_given.short_lived) changed.short_lived = given.short_lived;
  if (changed != entry) ++changed.edits;
  return changed;
}

}  // namespace hearsay::agent
