#include "cli/saved_states.hpp"

#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>

#include <charconv>
#include <fstream>
#include <iostream>

#include "cli/json_values.hpp"
#include "cli/table.hpp"
#include "client/resuming.hpp"
#include "fleet/files.hpp"
#include "fleet/text.hpp"
#include "protocol/epochs/numbers.hpp"

namespace hearsay::cli {
namespace {

namespace fs = std::filesystem;

// Besides the hexadecimal, a line of `snapshot --json` has less than this.
constexpr std::size_t kMostLineOverhead = 4096;

constexpr std::string_view kIsNoLine =
    "this is damaged, or is not a line of `hearsay snapshot --json`";
constexpr std::string_view kWasOutOfReach = "its newest state was out of the snapshot's reach";

[[noreturn]] void refuse(const std::string& place, std::string_view cause) {
  throw Failure(Exit::usage, fmt::format("{}: {}. Nothing was restored", place, cause));
}

std::optional<std::vector<std::byte>> from_hex(std::string_view hex) {
  if (hex.size() % 2 != 0) return std::nullopt;
  std::vector<std::byte> bytes(hex.size() / 2);
  for (std::size_t index = 0; index < bytes.size(); ++index) {
    const char* pair = &hex[2 * index];
    std::uint8_t value = 0;
    if (std::from_chars(pair, pair + 2, value, 16).ptr != pair + 2) return std::nullopt;
    bytes[index] = std::byte{value};
  }
  return bytes;
}

Stamp read_stamp(const std::string& place, const Json& stamp) {
  if (stamp.is_null()) return {};
  const auto incarnation = parse_number<Incarnation>(stamp.at("incarnation").get<std::string>());
  if (!incarnation || *incarnation == 0 || !stamp.at("event").is_number_unsigned())
    refuse(place, "its stamp is not valid");
  return {*incarnation, stamp.at("event").get<std::uint64_t>()};
}

State read_state(const std::string& place, const Json& line) {
  auto bytes = from_hex(line.at("hex").get<std::string>());
  if (!bytes || line.at("bytes") != bytes->size())
    refuse(place, "its state is cut short or damaged: \"hex\" does not have that many \"bytes\"");
  return {.stamp = read_stamp(place, line.at("stamp")),
          .bytes = std::move(*bytes),
          .newer = read_stamp(place, line.at("newer")),
          .out_of_reach = line.at("out_of_reach").get<bool>()};
}

// Versions 0.2 and 0.3 wrote none. Any part of one asks for the rest, or damage could hide it.
std::optional<Seal> read_seal(const Json& line) {
  if (!line.contains("fleet") && !line.contains("entries") && !line.contains("xxh3"))
    return std::nullopt;
  return Seal{line.at("fleet").get<std::string>(), line.at("taken_at_ms").get<std::int64_t>(),
              line.at("entries").get<std::size_t>(), line.value("may_lack_workers", false)};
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
void check_against(std::map<std::string, Manifest::Entry>& list, const std::string& place,
                   const std::string& name, const Manifest::Entry& found) {
  const auto listed = list.extract(name);
  if (!listed) refuse(place, fmt::format("this is not in {}", kManifestName));
  if (listed.mapped().bytes != found.bytes) {
    refuse(place, fmt::format("this is cut short or damaged: it has {}, but {} were saved",
                              counted(found.bytes, "byte"), listed.mapped().bytes));
  }
  if (listed.mapped() != found)
    refuse(place, "this is damaged: its checksum is not the one that was saved");
}

SavedLog check_log(Manifest& manifest, const fs::path& file, const std::string& name) {
  SavedLog log{file, read_log_file(file, [](Bytes) {})};
  check_against(manifest.logs, one_line(file.string()), name, log.entry);
  return log;
}

std::int64_t written_at_ms(const fs::path& path) {
  struct stat status {};
  if ((path == "-" ? fstat(STDIN_FILENO, &status) : stat(path.c_str(), &status)) != 0) return 0;
  return status.st_mtim.tv_sec * 1000 + status.st_mtim.tv_nsec / kMillisecond;
}

class SavedReader {
 public:
  SavedReader(const SavedInput& input, const Fleet& fleet, std::uint64_t lineage,
              const std::function<bool(WorkerId)>& wanted, const Recognise& recognise)
      : input_(input), fleet_(fleet), lineage_(lineage), wanted_(wanted), recognise_(recognise) {}

  void read_folder() {
    const fs::path& folder = input_.path;
    std::optional<Manifest> manifest = read_manifest(folder);
    if (manifest) {
      joined_ = manifest->joined;
      is_of_this_fleet_ = manifest->fleet == format_fleet_id(fleet_.id);
    }
    for (const fs::path& file : fs::directory_iterator(folder)) {
      const std::string name = file.filename();
      // No worker's name starts so, and file managers leave such files behind.
      if (name.starts_with('.')) continue;
      // Such as the lost+found of a volume.
      if (fs::is_directory(file) && worker_named(name) == nullptr) continue;
      const std::string place = one_line(file.string());
      if (!fs::is_regular_file(file)) refuse(place, "this is not a file");
      if (name.ends_with(kLogFileSuffix)) {
        if (!manifest)
          refuse(place, fmt::format("without {}, no log can be checked", kManifestName));
        read_log(*manifest, place, file);
        continue;
      }
      check_size(place, fs::file_size(file));
      const std::string bytes = must_as_usage(read_config(file, Readers::anyone));
      if (manifest) check_against(manifest->states, place, name, Manifest::Entry::of(bytes));
      add(place, name, bytes, {}, manifest && manifest->unsure.contains(name));
    }
    if (!manifest) {
      if (entries_.empty()) refuse(folder, "it holds no state");
      return require_unchecked(fmt::format(
          "it has no {}, so files that are damaged or missing cannot be seen", kManifestName));
    }
    const auto miss = [&](const std::string& name) {
      if (!fs::exists(folder / ('.' + name)))
        refuse(one_line((folder / name).string()), "this file is missing");
      require_unchecked(fmt::format("its file {} has been set aside", quote(name)));
    };
    for (const auto& [name, entry] : manifest->states) miss(name);
    for (const auto& [name, entry] : manifest->logs) miss(name + std::string(kLogFileSuffix));
    for (const std::string& name : manifest->stateless)
      add(folder, name, std::nullopt, {}, manifest->unsure.contains(name));
    if (manifest->may_lack_workers) return doubt_the_list();
    if (!manifest->fleet.empty()) return compare_fleets(manifest->fleet);
    warn("version 0.3 wrote this folder, and did not note whether any state was out of its reach");
  }

  void read_lines(std::istream& in) {
    const fs::path& file = input_.path;
    if (!in) throw_errno("read " + file.string());
    JsonValues values(in, 2 * fleet_.settings.max_state_bytes + kMostLineOverhead);
    if (const auto cause = why_not_plain_text(values.start())) refuse(file, *cause);
    while (values.find_next()) {
      using Fault = JsonValues::Fault;
      const std::string place = fmt::format("{}:{}", file.string(), values.line());
      const auto line = values.take();
      if (in.bad()) break;
      if (line) {
        read_line(place, *line);
      } else if (line.error() == Fault::too_long) {
        refuse(place, "this line is too long for a state within max_state_bytes");
      } else if (line.error() == Fault::not_json) {
        refuse(place, kIsNoLine);
      } else if (input_.unchecked) {
        warn(place + ": this is cut short, and is left out");
      } else {
        refuse(place, "this is cut short. To take what is there, give --unchecked");
      }
    }
    if (in.bad()) throw_errno("read " + file.string());
    if (entries_.empty()) refuse(file, "it holds no state");
    if (!seal_) return doubt_the_absent();
    if (entries_.size() != seal_->entries) {
      return require_unchecked(
          fmt::format("it is cut short, or did not finish: it has {} of the snapshot's {}",
                      entries_.size(), counted(seal_->entries, "line")));
    }
    seal_->may_lack_workers ? doubt_the_list() : compare_fleets(seal_->fleet);
  }

  SavedStates states;

 private:
  void read_log(Manifest& manifest, const std::string& place, const fs::path& file) {
    std::string name = file.filename();
    name.resize(name.size() - kLogFileSuffix.size());
    const SavedLog log = check_log(manifest, file, name);
    add(place, name, "", {}, false);
    // It may have been left out, or be a departed worker's.
    const WorkerEntry* worker = worker_named(name);
    if (worker != nullptr && states.members.contains(worker->id))
      states.members.at(worker->id).log = log;
    if (states.departed.contains(name)) states.departed.at(name).log = log;
  }

  void read_line(const std::string& place, const Json& line) try {
    const auto name = line.at("worker").get<std::string>();
    const State state = read_state(place, line);
    const std::optional<Seal> seal = read_seal(line);
    std::optional<JoinedAs> joined;
    if (seal && line.contains("joined"))
      joined = joined_[name] = JoinedAs::from_json(line.at("joined"));
    if (seal && line.at("xxh3") != seal->checksum(name, state, joined))
      refuse(place, "this is damaged: its checksum is not the one that was saved");
    if (entries_.empty()) seal_ = seal;
    if (seal != seal_) refuse(place, "this is of another snapshot than the lines before it");
    check_size(place, state.bytes.size());

    const Stamp newest = input_.unchecked ? state.stamp : std::max(state.stamp, state.newer);
    is_of_this_fleet_ = seal && seal->fleet == format_fleet_id(fleet_.id);
    add(place, name, state.stamp.known() ? std::optional(as_text(state.bytes)) : std::nullopt,
        seal && !is_of_this_fleet_ ? Stamp{} : newest, !is_sure(state));
    if (line.value("obstacle", "") == hearsay::name(StateObstacle::kept_as_log))
      warn(name + " keeps a log, which only `hearsay snapshot --out` saves");
  } catch (const Json::exception&) {
    refuse(place, kIsNoLine);
  }

  // Version 0.3 wrote "#id" for a worker that only its agent's fleet file had.
  [[nodiscard]] const WorkerEntry* worker_named(std::string_view name) const {
    const auto id = name.starts_with('#') ? parse_number<WorkerId>(name.substr(1)) : std::nullopt;
    return id ? fleet_.worker(*id) : fleet_.worker(name);
  }

  [[nodiscard]] SavedState state_at(Stamp stamp) const {
    const std::int64_t ms = seal_ ? seal_->taken_at_ms : written_at_ms_;
    return {.stamp = stamp,
            .names_worker = seal_.has_value(),
            .taken_at = std::clamp<Time>(ms, 0, kEndOfTime / kMillisecond) * kMillisecond};
  }

  // Another lineage may have given its id out again.
  [[nodiscard]] Likeness likeness_of(const WorkerEntry& worker, const JoinedAs& joined) const {
    if (joined.lineage == format_fleet_id(lineage_))
      return joined.id == worker.id ? Likeness::same : Likeness::other;
    return recognise_(worker, joined.id, std::strtoull(joined.lineage.c_str(), nullptr, 16));
  }

  void check_size(const std::string& place, std::size_t bytes) const {
    if (const std::size_t limit = fleet_.settings.max_state_bytes; bytes > limit)
      refuse(place, "the state is over max_state_bytes, which is " + rough_size(limit));
  }

  void add(const std::string& place, const std::string& name, std::optional<std::string_view> bytes,
           Stamp stamp, bool unsure) {
    const WorkerEntry* worker = worker_named(name);
    if (!entries_.insert(worker != nullptr ? worker->name : name).second)
      refuse(place, quote(name) + " is there twice");
    if (!bytes && !unsure) return;
    const auto joined = joined_.find(name);
    const bool had_joined = joined != joined_.end() && is_of_this_fleet_;
    if (worker == nullptr ? had_joined : worker->retired && worker->joined)
      return add_departed(name, bytes, unsure);
    if (!bytes && (worker == nullptr || worker->retired)) return;
    if (worker == nullptr) return refuse_stranger(place, name);
    if (worker->retired) return warn(name + " is retired, so its state is left out");
    // With more moves than the worker has made, a line that names no fleet is taken for another's.
    if (!seal_ && least_moves_of(stamp.incarnation) > worker->moves) stamp = {};
    // Each worker of a name counts its moves anew, so their stamps cannot be compared.
    const Likeness likeness =
        had_joined && stamp.known() ? likeness_of(*worker, joined->second) : Likeness::same;
    if (likeness == Likeness::other) stamp = {};
    if (bytes) {
      SavedState& state = states.members[worker->id] = state_at(stamp);
      state.bytes = wanted_(worker->id) ? *bytes : "";
      state.names_worker &= had_joined == worker->joined && likeness == Likeness::same;
    }
    if (unsure) doubt(*worker, stamp, kWasOutOfReach);
  }

  // Earlier releases did not note who had joined, and the fleet forgets such a name in time.
  void refuse_stranger(const std::string& place, const std::string& name) const {
    const std::string cause = "the fleet has no worker named " + quote(name);
    if (is_of_this_fleet_) return require_unchecked(cause);
    refuse(place, cause + ", so this is of another fleet or was left by an unfinished snapshot");
  }

  // A fleet that was founded again or recovered removes those of whose state it knows nothing. In
  // one that ran on, somebody may have meant to delete the state, or its disks may have been lost.
  void add_departed(const std::string& name, std::optional<std::string_view> bytes, bool unsure) {
    const auto joined = joined_.find(name);
    const bool is_new_fleet = joined != joined_.end() && lineage_ != 0 &&
                              joined->second.lineage != format_fleet_id(0) &&
                              joined->second.lineage != format_fleet_id(lineage_);
    std::string_view doubt = unsure ? kWasOutOfReach : "";
    if (!is_new_fleet)
      doubt = "it has retired or was removed: to restore it, first open it once with `join`";
    if (!doubt.empty() && !input_.unchecked) {
      states.departed[name].doubt = doubt;
      return;
    }
    if (!doubt.empty()) warn(fmt::format("{}: {}", name, doubt));
    if (is_new_fleet && bytes) states.departed[name].bytes = *bytes;
  }

  void doubt(const WorkerEntry& worker, Stamp newest, std::string_view why) {
    if (input_.unchecked) return warn(fmt::format("{}: {}", worker.name, why));
    (states.members[worker.id] = state_at(newest)).doubt = why;
  }

  void require_unchecked(const std::string& cause) const {
    if (!input_.unchecked) refuse(input_.path, cause + ". To take what is there, give --unchecked");
    warn(input_.path.string() + ": " + cause);
  }

  [[nodiscard]] std::vector<WorkerEntry> absent() const {
    std::vector<WorkerEntry> workers;
    std::ranges::copy_if(fleet_.workers, std::back_inserter(workers), [&](const WorkerEntry& one) {
      return !one.retired && !entries_.contains(one.name);
    });
    return workers;
  }

  // With no count of its lines, only a line for each worker shows that a file is whole.
  void doubt_the_absent() {
    warn("a version before 0.4 wrote this file, with no checksums, so damage to it cannot be seen");
    for (const WorkerEntry& worker : absent())
      doubt(worker, {}, "it has no line, so the file is cut short or older than this worker");
  }

  void doubt_the_list() {
    warn("this snapshot could not make sure that it had every worker");
    for (const WorkerEntry& worker : absent())
      doubt(worker, {}, "the snapshot's machine may not have known of it");
  }

  // For a snapshot that has shown that it is whole.
  void compare_fleets(const std::string& id) const {
    if (id != format_fleet_id(fleet_.id))
      warn("this is a snapshot of another fleet, so it replaces no version");
    if (const auto workers = absent(); !workers.empty()) {
      warn(fmt::format("the fleet has gained {} since this snapshot, such as {}",
                       counted(workers.size(), "worker"), workers.front().name));
    }
  }

  const SavedInput& input_;
  const Fleet& fleet_;
  const std::uint64_t lineage_;
  const std::function<bool(WorkerId)>& wanted_;
  const Recognise& recognise_;
  bool is_of_this_fleet_ = false;
  std::map<std::string, JoinedAs> joined_;
  std::set<std::string> entries_;  // The names read, with or without a state.
  std::optional<Seal> seal_;
  const std::int64_t written_at_ms_ = written_at_ms(input_.path);
};

}  // namespace

SavedStates read_saved_states(const SavedInput& input, const Fleet& fleet, std::uint64_t lineage,
                              const std::function<bool(WorkerId)>& wanted,
                              const Recognise& recognise) {
  SavedReader reader(input, fleet, lineage, wanted, recognise);
  if (input.path == "-") {
    reader.read_lines(std::cin);
  } else if (fs::is_directory(input.path)) {
    reader.read_folder();
  } else {
    if (!fs::exists(input.path)) refuse(input.path, "there is no such folder or file");
    std::ifstream file(input.path);
    reader.read_lines(file);
  }
  if (reader.states.members.empty() && reader.states.departed.empty())
    warn(input.path.string() + " holds no state");
  return std::move(reader.states);
}

SavedLog read_saved_log(const fs::path& folder, const std::string& worker) {
  std::optional<Manifest> manifest = read_manifest(folder);
  if (!manifest) refuse(folder, "this is no folder of `hearsay snapshot --out`");
  if (!manifest->logs.contains(worker)) refuse(folder, "it has no log of " + quote(worker));
  return check_log(*manifest, folder / (worker + std::string(kLogFileSuffix)), worker);
}

}  // namespace hearsay::cli
