#include "fleet/name_table.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <numeric>

#include "base/bytes.hpp"
#include "fleet/text.hpp"

namespace hearsay {
namespace {

using Entry = NameTable::Entry;

std::uint16_t flags_of(std::initializer_list<std::pair<bool, Entry::Flag>> marks) {
  std::uint16_t flags = 0;
  for (const auto& [is_set, flag] : marks) flags |= is_set ? flag : 0;
  return flags;
}

template <class T>
std::span<const T> take_array(Reader& in, std::uint64_t count) {
  const Bytes bytes = in.take(count * sizeof(T));
  return {reinterpret_cast<const T*>(bytes.data()), bytes.size() / sizeof(T)};
}

}  // namespace

std::string NameTable::format(std::uint64_t fleet_id, std::uint64_t digest, const FleetNews& fleet,
                              std::size_t offset) {
  std::vector<std::uint16_t> by_name(offset == 0 ? fleet.workers.size() : 0);
  const std::size_t text_at = offset + sizeof(Header) + std::span(by_name).size_bytes() +
                              (fleet.machines.size() + fleet.workers.size()) * sizeof(Entry);
  std::string text;
  const auto add_text = [&](std::string_view more) {
    text += more;
    return Text{static_cast<std::uint32_t>(text_at + text.size() - more.size()),
                static_cast<std::uint32_t>(more.size())};
  };
  std::vector<Entry> entries;
  entries.reserve(fleet.machines.size() + fleet.workers.size());
  for (const MachineEntry& one : fleet.machines) {
    entries.push_back({add_text(fmt::format("{}\n{}\n{}\n{}\n{}", one.name, one.address, one.listen,
                                            one.metrics, one.zone)),
                       one.id, one.id, one.reuses, static_cast<std::uint16_t>(one.lineage),
                       one.edits,
                       flags_of({{one.retired, Entry::kRetired},
                                 {one.witness, Entry::kWitness},
                                 {one.marked, Entry::kMarked},
                                 {one.short_lived, Entry::kShortLived},
                                 {one.written_off, Entry::kWrittenOff},
                                 {one.joined, Entry::kJoined},
                                 {one.removed, Entry::kRemoved}}),
                       static_cast<std::uint16_t>(one.lineage >> 16)});
  }
  for (const WorkerEntry& one : fleet.workers) {
    entries.push_back(
        {add_text(one.group.empty() ? one.name : one.name + '\n' + std::string(one.group.text())),
         column_of(one.id), one.machine, one.reuses, static_cast<std::uint16_t>(one.lineage),
         one.edits,
         flags_of({{one.retired, Entry::kRetired},
                   {one.optional, Entry::kOptional},
                   {one.is_new, Entry::kNew},
                   {one.drainer != 0, Entry::kDraining},
                   {one.joined, Entry::kJoined}}),
         static_cast<std::uint16_t>(one.lineage >> 16), one.moves});
  }
  std::iota(by_name.begin(), by_name.end(), 0);
  std::ranges::sort(by_name, {}, [&](std::uint16_t index) {
    return std::string_view(fleet.workers[index].name);
  });
  text.resize(text.size() + -(text_at + text.size()) % alignof(Header));
  const Header header{fleet_id, static_cast<std::uint32_t>(fleet.machines.size()),
                      static_cast<std::uint32_t>(fleet.workers.size()), digest,
                      text_at + text.size()};
  return fmt::format("{}{}{}{}", as_text(std::as_bytes(std::span(&header, 1))),
                     as_text(std::as_bytes(std::span(entries))),
                     as_text(std::as_bytes(std::span(by_name))), text);
}

std::optional<NameTable> NameTable::over(Bytes bytes, std::uint64_t digest) {
  NameTable table;
  table.file_ = as_text(bytes);
  std::optional<std::pair<std::size_t, std::size_t>> counted;  // Of the amended entries.
  for (std::size_t at = 0; bytes.size() - at >= sizeof(Header);) {
    Reader in(bytes.subspan(at));
    const auto header = in.fixed<Header>();
    const auto machines = take_array<Entry>(in, header.machines);
    const auto workers = take_array<Entry>(in, header.workers);
    if (at == 0) {
      table.fleet_id_ = header.fleet_id;
      table.machines_.first = machines;
      table.workers_.first = workers;
      table.by_name_ = take_array<std::uint16_t>(in, header.workers);
    } else {
      for (const Entry& entry : machines) table.machines_.amended.push_back(&entry);
      for (const Entry& entry : workers) table.workers_.amended.push_back(&entry);
    }
    // The agent may be writing it.
    if (!in.ok() || header.end <= at || header.end > bytes.size() ||
        header.end % alignof(Header) != 0)
      break;
    if (header.digest == digest)
      counted = {table.machines_.amended.size(), table.workers_.amended.size()};
    at = header.end;
  }
  if (!counted) return std::nullopt;
  table.machines_.amended.resize(counted->first);
  table.workers_.amended.resize(counted->second);
  table.machines_.keep_latest();
  table.workers_.keep_latest();
  return table;
}

void NameTable::Entries::keep_latest() {
  std::ranges::sort(amended, [](const Entry* a, const Entry* b) {
    return std::tie(a->id, b) < std::tie(b->id, a);
  });
  amended.erase(std::ranges::unique(amended, {}, &Entry::id).begin(), amended.end());
}

const Entry* NameTable::Entries::from(std::size_t id) const {
  // Ids seldom have gaps.
  const auto found = id < first.size() && first[id].id == id
                         ? first.subspan(id).begin()
                         : std::ranges::lower_bound(first, id, {}, &Entry::id);
  const auto later = std::ranges::lower_bound(amended, id, {}, &Entry::id);
  if (later != amended.end() && (found == first.end() || (*later)->id <= found->id)) return *later;
  return found != first.end() ? &*found : nullptr;
}

std::string_view NameTable::read(Text text) const {
  return text.at <= file_.size() ? file_.substr(text.at, text.length) : "";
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

const Entry* NameTable::machine(MachineId id) const {
  const Entry* found = machine_from(id);
  return found != nullptr && found->id == id ? found : nullptr;
}

const Entry* NameTable::worker(WorkerId id) const {
  const Entry* found = worker_from(id);
  return found != nullptr && found->id == id ? found : nullptr;
}

const Entry* NameTable::worker(std::string_view name) const {
  if (name.empty()) return nullptr;
  const auto has_name = [&](const Entry* entry) {
    return entry != nullptr && name_of(*entry) == name;
  };
  const std::span<const Entry> first = workers_.first;
  const auto entry_at = [&](std::uint16_t index) { return &first[index % first.size()]; };
  const auto found = std::ranges::lower_bound(
      by_name_, name, {}, [&](std::uint16_t index) { return name_of(*entry_at(index)); });
  const Entry* kept = found != by_name_.end() ? worker(WorkerId{entry_at(*found)->id}) : nullptr;
  if (has_name(kept)) return kept;
  const auto added = std::ranges::find_if(workers_.amended, has_name);
  return added != workers_.amended.end() ? *added : nullptr;
}

Fleet NameTable::fleet() const {
  Fleet fleet{.id = fleet_id_};
  for (const Entry* next = machine_from(0); next != nullptr; next = machine_from(next->id + 1)) {
    const Entry& entry = *next;
    std::string_view lines = read(entry.text);
    const auto line = [&] { return std::string(take_until(lines, '\n')); };
    fleet.machines.push_back({.id = entry.id,
                              .lineage = entry.lineage(),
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
                              .reuses = entry.reuses,
                              .marked = entry.has(Entry::kMarked)});
  }
  for (const Entry* next = worker_from(0); next != nullptr; next = worker_from(next->id + 1)) {
    const Entry& entry = *next;
    fleet.workers.push_back({.id = entry.id,
                             .reuses = entry.reuses,
                             .joined = entry.has(Entry::kJoined),
                             .name = std::string(name_of(entry)),
                             .machine = entry.machine,
                             .lineage = entry.lineage(),
                             .moves = entry.moves,
                             .retired = entry.retired(),
                             .optional = entry.has(Entry::kOptional),
                             .is_new = entry.has(Entry::kNew),
                             .edits = entry.edits,
                             .group = GroupName(group_of(entry)),
                             .drainer = entry.has(Entry::kDraining) ? kSomeDrainer : 0});
  }
  return fleet;
}

}  // namespace hearsay
