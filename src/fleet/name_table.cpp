#include "fleet/name_table.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <numeric>

#include "base/bytes.hpp"
#include "fleet/text.hpp"

namespace hearsay {
namespace {

using Entry = NameTable::Entry;

std::uint32_t flags_of(std::initializer_list<std::pair<bool, Entry::Flag>> marks) {
  std::uint32_t flags = 0;
  for (const auto& [is_set, flag] : marks) flags |= is_set ? flag : 0;
  return flags;
}

template <class T>
std::span<const T> take_array(Reader& in, std::uint64_t count) {
  const Bytes bytes = in.take(count * sizeof(T));
  return {reinterpret_cast<const T*>(bytes.data()), bytes.size() / sizeof(T)};
}

const Entry* find_by_id(std::span<const Entry> entries, std::uint16_t id) {
  const auto found = std::ranges::lower_bound(entries, id, {}, &Entry::id);
  return found != entries.end() && found->id == id ? &*found : nullptr;
}

}  // namespace

std::string NameTable::format(const Fleet& fleet) {
  std::string text;
  const auto add_text = [&](std::string_view more) {
    text += more;
    return Text{static_cast<std::uint32_t>(text.size() - more.size()),
                static_cast<std::uint32_t>(more.size())};
  };
  const Header header{fleet.id, static_cast<std::uint32_t>(fleet.machines.size()),
                      static_cast<std::uint32_t>(fleet.workers.size())};
  std::vector<Entry> entries;
  entries.reserve(fleet.machines.size() + fleet.workers.size());
  for (const MachineEntry& one : fleet.machines) {
    entries.push_back({add_text(fmt::format("{}\n{}\n{}\n{}\n{}", one.name, one.address, one.listen,
                                            one.metrics, one.zone)),
                       one.id, one.id, 0, one.reuses, one.edits,
                       flags_of({{one.retired, Entry::kRetired},
                                 {one.witness, Entry::kWitness},
                                 {one.short_lived, Entry::kShortLived},
                                 {one.written_off, Entry::kWrittenOff},
                                 {one.joined, Entry::kJoined},
                                 {one.removed, Entry::kRemoved}})});
  }
  for (const WorkerEntry& one : fleet.workers) {
    entries.push_back(
        {add_text(one.group.empty() ? one.name : one.name + '\n' + std::string(one.group.text())),
         column_of(one.id), one.machine, static_cast<std::uint16_t>(one.moves), one.reuses,
         one.edits,
         flags_of({{one.retired, Entry::kRetired},
                   {one.optional, Entry::kOptional},
                   {one.drainer != 0, Entry::kDraining},
                   {one.joined, Entry::kJoined}})});
  }
  std::vector<std::uint16_t> by_name(fleet.workers.size());
  std::iota(by_name.begin(), by_name.end(), 0);
  std::ranges::sort(by_name, {}, [&](std::uint16_t index) {
    return std::string_view(fleet.workers[index].name);
  });
  return fmt::format("{}{}{}{}", as_text(std::as_bytes(std::span(&header, 1))),
                     as_text(std::as_bytes(std::span(entries))),
                     as_text(std::as_bytes(std::span(by_name))), text);
}

std::optional<NameTable> NameTable::over(Bytes bytes) {
  Reader in(bytes);
  NameTable table;
  const auto header = take_array<Header>(in, 1);
  if (!in.ok()) return std::nullopt;
  table.header_ = header.front();
  table.machines_ = take_array<Entry>(in, table.header_.machines);
  table.workers_ = take_array<Entry>(in, table.header_.workers);
  table.by_name_ = take_array<std::uint16_t>(in, table.header_.workers);
  table.text_ = as_text(in.rest());
  return in.ok() ? std::optional(table) : std::nullopt;
}

std::string_view NameTable::read(Text text) const {
  return text.at <= text_.size() ? text_.substr(text.at, text.length) : "";
}

std::string_view NameTable::name_of(const Entry& entry) const {
  std::string_view lines = read(entry.text);
  return take_until(lines, '\n');
}

std::string_view NameTable::group_of(const Entry& worker) const {
  std::string_view lines = read(worker.text);
  take_until(lines, '\n');
  return take_until(lines, '\n');
}

std::string_view NameTable::zone_of(MachineId id) const {
  const Entry* entry = machine(id);
  std::string_view lines = entry != nullptr ? read(entry->text) : "";
  for (int skipped = 0; skipped < 4; ++skipped) take_until(lines, '\n');
  return take_until(lines, '\n');
}

const Entry* NameTable::machine(MachineId id) const { return find_by_id(machines_, id); }

const Entry* NameTable::worker(WorkerId id) const { return find_by_id(workers_, id); }

const Entry* NameTable::worker(std::string_view name) const {
  const auto entry_at = [&](std::uint16_t index) { return &workers_[index % workers_.size()]; };
  const auto name_at = [&](std::uint16_t index) { return name_of(*entry_at(index)); };
  const auto found = std::ranges::lower_bound(by_name_, name, {}, name_at);
  return found != by_name_.end() && !name.empty() && name_at(*found) == name ? entry_at(*found)
                                                                             : nullptr;
}

Fleet NameTable::fleet() const {
  Fleet fleet{.id = header_.fleet_id};
  for (const Entry& entry : machines_) {
    std::string_view lines = read(entry.text);
    const auto line = [&] { return std::string(take_until(lines, '\n')); };
    fleet.machines.push_back({.id = entry.id,
                              .name = line(),
                              .address = line(),
                              .listen = line(),
                              .metrics = line(),
                              .zone = line(),
                              .witness = entry.has(Entry::kWitness),
                              .retired = entry.retired(),
                              .written_off = entry.has(Entry::kWrittenOff),
                              .short_lived = entry.has(Entry::kShortLived),
                              .edits = entry.edits,
                              .joined = entry.has(Entry::kJoined),
                              .removed = entry.has(Entry::kRemoved),
                              .reuses = entry.reuses});
  }
  for (const Entry& entry : workers_) {
    fleet.workers.push_back({.id = entry.id,
                             .reuses = entry.reuses,
                             .joined = entry.has(Entry::kJoined),
                             .name = std::string(name_of(entry)),
                             .machine = entry.machine,
                             .moves = entry.moves,
                             .retired = entry.retired(),
                             .optional = entry.has(Entry::kOptional),
                             .edits = entry.edits,
                             .group = GroupName(group_of(entry))});
  }
  return fleet;
}

}  // namespace hearsay
