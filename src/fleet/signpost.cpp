#include "fleet/signpost.hpp"

#include <cstring>

#include "base/error.hpp"
#include "fleet/files.hpp"
#include "fleet/text.hpp"
#include "fleet/toml.hpp"
#include "fleet/toml_pieces.hpp"

namespace hearsay {
namespace {

// Keeps the lines before the first table and those of [access], of text that comes in parts.
class Sieve {
 public:
  void add(std::string_view part) {
    if (!line_.empty()) take_line(part);
    // Nearly all of a large file is passed over here.
    if (!is_wanted_ && memmem(part.data(), part.size(), kTable.data(), kTable.size()) == nullptr)
      part.remove_prefix(part.rfind('\n') + 1);
    while (!part.empty()) take_line(part);
  }
  std::string finish() && {
    add("\n");
    return std::move(kept_);
  }

 private:
  static constexpr std::string_view kTable = "access";

  void take_line(std::string_view& part) {
    const bool is_whole = part.find('\n') != std::string_view::npos;
    line_ += take_until(part, '\n');
    if (!is_whole) return;
    if (std::string_view header = trim(line_); header.starts_with('[')) {
      std::string name(take_until(header, ']').substr(1));
      std::erase_if(name, [](char c) { return c == ' ' || c == '\t' || c == '"' || c == '\''; });
      is_wanted_ = name == kTable;
    }
    if (is_wanted_) (kept_ += line_) += '\n';
    line_.clear();
  }

  std::string kept_;
  std::string line_;
  bool is_wanted_ = true;
};

// Nothing if anything that is needed is amiss.
std::optional<Signpost> parse_signpost(std::string_view text, const std::filesystem::path& file) {
  const Result<TomlPieces> bounded = cut_into_pieces(text, file);
  if (!bounded) return std::nullopt;
  toml::table top;
  try {
    top = toml::parse(bounded->rest);
  } catch (const toml::parse_error&) {
    return std::nullopt;
  }
  bool is_sound = top["format"].value_exact<std::int64_t>() == kFleetFormat;
  const auto value = [&](std::string_view key) {
    const auto node = top.at_path(key);
    const bool is_account_number = node.is_integer() && key.starts_with("access.");
    std::string found = is_account_number ? std::to_string(node.value_or(std::int64_t{}))
                                          : std::string(trim(node.value_or(std::string_view())));
    is_sound &= !node || !found.empty();
    return found;
  };
  const auto id = parse_number<std::uint64_t>(value("id"), 16);
  const std::string run_dir = value("run_dir");
  const Access access{value("access.agent_user"), value("access.worker_group"),
                      value("access.observer_group")};
  if (!is_sound || !id) return std::nullopt;
  return Signpost{
      *id, run_dir.empty() ? default_run_dir(*id) : resolve_path(folder_of(file), run_dir), access};
}

}  // namespace

Result<Signpost> read_signpost(const std::filesystem::path& file) {
  Sieve sieve;
  const Result<> read = scan_config(file, Readers::anyone,
                                    [&](std::string_view part, std::size_t) { sieve.add(part); });
  if (!read) return fail(read.error());
  if (auto signpost = parse_signpost(std::move(sieve).finish(), file)) return *signpost;
  // The full reader names the line and the cause.
  return load_fleet(file).map([](const Fleet& fleet) {
    return Signpost{fleet.id, fleet.run_dir, fleet.access};
  });
}

}  // namespace hearsay
