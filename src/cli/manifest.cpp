#include "cli/manifest.hpp"

#include <fmt/format.h>
#include <xxhash.h>

#include "cli/failure.hpp"
#include "fleet/files.hpp"

namespace hearsay::cli {
namespace {

int format_of(const Manifest& manifest) { return manifest.logs.empty() ? 2 : 3; }

std::string checksum_of(std::string_view text) { return Manifest::Entry::of(text).checksum; }

Json list_of(const std::map<std::string, Manifest::Entry>& entries) {
  Json list = Json::array();
  for (const auto& [name, entry] : entries)
    list.push_back({{"worker", name}, {"bytes", entry.bytes}, {"xxh3", entry.checksum}});
  return list;
}

std::map<std::string, Manifest::Entry> entries_in(const Json& list) {
  std::map<std::string, Manifest::Entry> entries;
  for (const Json& one : list) {
    entries[one.at("worker").get<std::string>()] = {one.at("bytes").get<std::size_t>(),
                                                    one.at("xxh3").get<std::string>()};
  }
  return entries;
}

// All but its own checksum.
Json contents_of(const Manifest& manifest) {
  Json all{{"format", format_of(manifest)},   {"finished", manifest.is_finished},
           {"fleet", manifest.fleet},         {"states", list_of(manifest.states)},
           {"stateless", manifest.stateless}, {"unsure", manifest.unsure}};
  for (const auto& [name, joined] : manifest.joined) all["joined"][name] = joined.to_json();
  if (manifest.may_lack_workers) all["may_lack_workers"] = true;
  if (!manifest.logs.empty()) all["logs"] = list_of(manifest.logs);
  return all;
}

}  // namespace

Manifest::Entry Manifest::Entry::of(std::string_view state) {
  return of(state.size(), XXH3_64bits(state.data(), state.size()));
}

Manifest::Entry Manifest::Entry::of(std::size_t bytes, std::uint64_t sum) {
  return {bytes, fmt::format("{:016x}", sum)};
}

void Manifest::save(const std::filesystem::path& folder) const {
  Json all = contents_of(*this);
  all["xxh3"] = checksum_of(all.dump());
  must(write_config(folder / kManifestName, all.dump(), Readers::owner));
}

std::optional<Manifest> Manifest::parse(std::string_view text) try {
  const Json all = Json::parse(text);
  Manifest manifest{all.at("finished").get<bool>(), entries_in(all.at("states"))};
  if (all.at("format") == 1 && !all.contains("xxh3")) return manifest;
  all.at("fleet").get_to(manifest.fleet);
  all.at("stateless").get_to(manifest.stateless);
  all.at("unsure").get_to(manifest.unsure);
  const Json joined = all.value("joined", Json::object());
  for (const auto& [name, one] : joined.items()) manifest.joined[name] = JoinedAs::from_json(one);
  manifest.may_lack_workers = all.value("may_lack_workers", false);
  manifest.logs = entries_in(all.value("logs", Json::array()));
  if (all.at("format") != format_of(manifest) ||
      all.at("xxh3") != checksum_of(contents_of(manifest).dump()))
    return std::nullopt;
  return manifest;
} catch (const Json::exception&) {
  return std::nullopt;
}

std::string Seal::checksum(std::string_view worker, const State& state,
                           const std::optional<JoinedAs>& joined) const {
  std::string marks = may_lack_workers ? "may_lack_workers " : "";
  if (joined) marks += fmt::format("joined {} {} ", joined->id, joined->lineage);
  return checksum_of(fmt::format("{}{} {} {} {} {} {} {} {} {:d} {}", marks, fleet, taken_at_ms,
                                 entries, worker, state.stamp.incarnation, state.stamp.event,
                                 state.newer.incarnation, state.newer.event, state.out_of_reach,
                                 as_text(state.bytes)));
}

}  // namespace hearsay::cli
