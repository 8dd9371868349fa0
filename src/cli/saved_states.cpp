#include "cli/saved_states.hpp"

#include <fmt/format.h>

#include <charconv>
#include <fstream>

#include "cli/json.hpp"
#include "cli/manifest.hpp"
#include "cli/table.hpp"
#include "fleet/files.hpp"
#include "fleet/text.hpp"

namespace hearsay::cli {
namespace {

namespace fs = std::filesystem;

// Besides the hexadecimal, a line of `snapshot --json` has less than this.
constexpr std::size_t kMostLineOverhead = 4096;

[[noreturn]] void refuse(const std::string& place, std::string_view cause) {
  throw Failure(Exit::usage, fmt::format("{}: {}. Nothing was restored", place, cause));
}

std::optional<std::string> from_hex(std::string_view hex) {
  if (hex.size() % 2 != 0) return std::nullopt;
  std::string bytes(hex.size() / 2, 0);
  for (std::size_t index = 0; index < bytes.size(); ++index) {
    const char* pair = &hex[2 * index];
    std::uint8_t value = 0;
    if (std::from_chars(pair, pair + 2, value, 16).ptr != pair + 2) return std::nullopt;
    bytes[index] = static_cast<char>(value);
  }
  return bytes;
}

// Version 0.2 wrote none.
std::optional<Manifest> read_manifest(const fs::path& folder) {
  const fs::path file = folder / kManifestName;
  if (!fs::exists(fs::symlink_status(file))) return std::nullopt;
  std::optional<Manifest> manifest =
      Manifest::parse(must_as_usage(read_config(file, Readers::anyone)));
  if (!manifest) refuse(file, "this is cut short or damaged, or a later version wrote it");
  if (!manifest->is_finished) refuse(folder, "the snapshot that wrote this did not finish");
  return manifest;
}

// Takes the file off the list.
void check_against(Manifest& manifest, const std::string& place, const std::string& name,
                   std::string_view bytes) {
  const auto listed = manifest.states.extract(name);
  if (!listed) refuse(place, fmt::format("this is not in {}", kManifestName));
  if (listed.mapped().bytes != bytes.size()) {
    refuse(place, fmt::format("this is cut short or damaged: it has {}, but {} were saved",
                              counted(bytes.size(), "byte"), listed.mapped().bytes));
  }
  if (listed.mapped() != Manifest::Entry::of(bytes))
    refuse(place, "this is damaged: its checksum is not the one that was saved");
}

class SavedReader {
 public:
  SavedReader(const Fleet& fleet, const std::function<bool(WorkerId)>& wanted)
      : fleet_(fleet), wanted_(wanted) {}

  void read_folder(const fs::path& folder) {
    std::optional<Manifest> manifest = read_manifest(folder);
    for (const fs::path& file : fs::directory_iterator(folder)) {
      const std::string name = file.filename();
      // No worker's name starts so, and file managers leave such files behind.
      if (name.starts_with('.')) continue;
      const std::string place = one_line(file.string());
      const WorkerEntry& worker = worker_named(place, name);
      if (!fs::is_regular_file(file)) refuse(place, "this is not a file");
      check_size(place, fs::file_size(file));
      std::string bytes = must_as_usage(read_config(file, Readers::anyone));
      if (manifest) check_against(*manifest, place, name, bytes);
      add(place, worker, {.bytes = std::move(bytes)});
    }
    if (manifest && !manifest->states.empty())
      refuse(one_line((folder / manifest->states.begin()->first).string()), "this file is missing");
    if (!manifest && !states.empty())
      warn(fmt::format("the folder has no {}, so damage to its files cannot be seen",
                       kManifestName));
  }

  void read_lines(const fs::path& file) {
    std::ifstream in(file);
    if (!in) throw_errno("read " + file.string());
    std::string line(2 * fleet_.settings.max_state_bytes + kMostLineOverhead, 0);
    for (std::size_t number = 1; in.peek() != EOF; ++number) {
      const std::string place = fmt::format("{}:{}", file.string(), number);
      if (!in.getline(line.data(), std::ssize(line)))
        refuse(place, "this line is too long for a state within max_state_bytes");
      const std::string_view text(line.data(), in.gcount() - (in.eof() ? 0 : 1));
      if (text.find_first_not_of(" \t\r") != std::string_view::npos) read_line(place, text);
    }
    if (in.bad()) throw_errno("read " + file.string());
  }

  std::map<WorkerId, SavedState> states;

 private:
  void read_line(const std::string& place, std::string_view text) try {
    const Json line = Json::parse(text);
    const Json& stamp = line.at("stamp");
    if (stamp.is_null()) return;
    const WorkerEntry& worker = worker_named(place, line.at("worker").get<std::string>());
    const auto incarnation = parse_number<Incarnation>(stamp.at("incarnation").get<std::string>());
    if (incarnation.value_or(0) == 0 || !stamp.at("event").is_number_unsigned())
      refuse(place, "its stamp is not valid");
    std::optional<std::string> bytes = from_hex(line.at("hex").get<std::string>());
    if (!bytes || line.at("bytes") != bytes->size())
      refuse(place, "its state is cut short or damaged: \"hex\" does not have that many \"bytes\"");
    check_size(place, bytes->size());
    add(place, worker, {{*incarnation, stamp.at("event").get<std::uint64_t>()}, std::move(*bytes)});
  } catch (const Json::exception&) {
    refuse(place, "this is cut short, or is not a line of `hearsay snapshot --json`");
  }

  [[nodiscard]] const WorkerEntry& worker_named(const std::string& place,
                                                const std::string& name) const {
    const WorkerEntry* worker = fleet_.worker(name);
    if (worker == nullptr) {
      refuse(place, "the fleet has no worker named " + quote(name) +
                        ", so this is of another fleet or was left by an unfinished snapshot");
    }
    return *worker;
  }

  void check_size(const std::string& place, std::size_t bytes) const {
    if (const std::size_t limit = fleet_.settings.max_state_bytes; bytes > limit)
      refuse(place, "the state is over max_state_bytes, which is " + rough_size(limit));
  }

  void add(const std::string& place, const WorkerEntry& worker, SavedState state) {
    if (worker.retired) return warn(worker.name + " is retired, so its state is left out");
    if (!states.try_emplace(worker.id, state.stamp, wanted_(worker.id) ? state.bytes : "").second)
      refuse(place, worker.name + " is there twice");
  }

  const Fleet& fleet_;
  const std::function<bool(WorkerId)>& wanted_;
};

}  // namespace

std::map<WorkerId, SavedState> read_saved_states(const fs::path& path, const Fleet& fleet,
                                                 const std::function<bool(WorkerId)>& wanted) {
  if (!fs::exists(path)) refuse(path, "there is no such folder or file");
  SavedReader reader(fleet, wanted);
  fs::is_directory(path) ? reader.read_folder(path) : reader.read_lines(path);
  if (reader.states.empty()) refuse(path, "it holds no state");
  return std::move(reader.states);
}

}  // namespace hearsay::cli
