// `hearsay key`: rotation in three steps. Machines that are one step apart accept the key that
// the other dials with, so no link breaks while a step spreads.
#include <fmt/format.h>

#include "cli/command.hpp"
#include "cli/edit_lock.hpp"
#include "fleet/files.hpp"
#include "fleet/fleet.hpp"
#include "fleet/keys.hpp"

namespace hearsay::cli {
namespace {

struct Options {
  std::string fleet;
  bool abandon = false;
};

// The order of two keys cannot show which is the new one, so a comment in the file does.
constexpr std::string_view kAdded = "# rotation: the second key is new";
constexpr std::string_view kPromoted = "# rotation: the second key is old";

struct KeyFile {
  explicit KeyFile(const Options& options)
      : path(must(load_fleet(options.fleet)).key_file),
        lock(path),
        keys(must(load_keys(path))),
        text(must(read_config(path, Readers::owner))) {}

  [[nodiscard]] bool is_at(std::string_view step) const {
    return keys.size() > 1 && text.find(step) != std::string::npos;
  }

  void save(std::string_view step, std::string_view report) const {
    must(write_config_like(path, path, format_keys(keys, step)));
    fmt::print("{}\nCopy {} to every machine", report, path.string());
  }

  std::filesystem::path path;
  EditLock lock;
  std::vector<Key> keys;
  std::string text;
};

void require(bool allowed, const char* otherwise) {
  if (!allowed) throw Failure(Exit::usage, otherwise);
}

Exit add(const Options& options) {
  KeyFile file(options);
  require(file.keys.size() == 1, "a rotation is under way; finish it with promote and drop");
  file.keys.push_back(must(random_key()));
  file.save(kAdded, "Added a new key. Agents accept both, and still dial with the old one.");
  fmt::print(", then run: hearsay key promote\n");
  return Exit::ok;
}

Exit promote(const Options& options) {
  KeyFile file(options);
  require(file.keys.size() > 1, "there is no new key; start with `hearsay key add`");
  require(!file.is_at(kPromoted), "the new key is already promoted; next is `hearsay key drop`");
  std::ranges::rotate(file.keys, file.keys.end() - 1);
  file.save(kPromoted, "Agents now dial with the new key, and still accept the old one.");
  fmt::print(", then run: hearsay key drop\n");
  return Exit::ok;
}

Exit drop(const Options& options) {
  KeyFile file(options);
  require(file.keys.size() > 1, "there is only one key, so nothing to drop");
  require(options.abandon || !file.is_at(kAdded),
          "the new key is not promoted; run `hearsay key promote`, or give --abandon to drop it");
  require(!options.abandon || !file.is_at(kPromoted),
          "the new key is already in use; finish this rotation, then start another");
  file.keys.resize(1);
  file.save("", fmt::format("Dropped the {} key. Agents refuse it, and close its connections.",
                            options.abandon ? "new" : "old"));
  fmt::print(".\n");
  return Exit::ok;
}

}  // namespace

void add_key(CLI::App& app) {
  CLI::App& key =
      make_group(*app.add_subcommand("key", "Rotate the fleet's key without a restart"));
  add_command(key, "add", "Step 1: make a new key, and accept it", add);
  add_command(key, "promote", "Step 2: dial with the new key", promote);
  auto [command, options] = add_command(key, "drop", "Step 3: stop accepting the old key", drop);
  command.add_flag("--abandon", options.abandon, "Undo step 1 instead: drop the new key");
  key.footer("Give every machine the key file after each step, before you take the next.");
}

}  // namespace hearsay::cli
