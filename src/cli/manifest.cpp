#include "cli/manifest.hpp"

#include <fmt/format.h>
#include <xxhash.h>

#include "cli/failure.hpp"
#include "cli/json.hpp"
#include "fleet/files.hpp"

namespace hearsay::cli {
namespace {

constexpr int kManifestFormat = 1;

}  // namespace

Manifest::Entry Manifest::Entry::of(std::string_view state) {
  return {state.size(), fmt::format("{:016x}", XXH3_64bits(state.data(), state.size()))};
}

void Manifest::save(const std::filesystem::path& folder) const {
  Json list = Json::array();
  for (const auto& [name, entry] : states)
    list.push_back({{"worker", name}, {"bytes", entry.bytes}, {"xxh3", entry.checksum}});
  const Json all{{"format", kManifestFormat}, {"finished", is_finished}, {"states", list}};
  must(write_config(folder / kManifestName, all.dump(), Readers::owner));
}

std::optional<Manifest> Manifest::parse(std::string_view text) try {
  const Json all = Json::parse(text);
  if (all.at("format") != kManifestFormat) return std::nullopt;
  Manifest manifest{all.at("finished").get<bool>(), {}};
  for (const Json& one : all.at("states")) {
    manifest.states[one.at("worker").get<std::string>()] = {one.at("bytes").get<std::size_t>(),
                                                            one.at("xxh3").get<std::string>()};
  }
  return manifest;
} catch (const Json::exception&) {
  return std::nullopt;
}

}  // namespace hearsay::cli
