#include "agent/name_files.hpp"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>

#include "base/bytes.hpp"
#include "fleet/files.hpp"
#include "fleet/name_table.hpp"
#include "fleet/save.hpp"

namespace hearsay::agent {

bool NameFiles::append(std::uint64_t fleet_id, std::uint64_t digest, const FleetNews& news) {
  const std::size_t count = news.machines.size() + news.workers.size();
  if (!file_ || news.is_all_new || count > room_) return false;
  const std::string part = NameTable::format(fleet_id, digest, news, size_);
  if (pwrite(file_.get(), part.data(), part.size(), static_cast<off_t>(size_)) != std::ssize(part))
    return false;
  size_ += part.size();
  room_ -= count;
  if (digest == last_) return true;
  if (before_last_ != last_) unlink(folder_.names(before_last_).c_str());
  before_last_ = std::exchange(last_, digest);
  return link(folder_.names(before_last_).c_str(), folder_.names(digest).c_str()) == 0;
}

Result<> NameFiles::write_whole(const Fleet& fleet, std::uint64_t digest, std::uint64_t in_force) {
  file_.close();
  last_ = digest;
  before_last_ = in_force;
  const std::filesystem::path file = folder_.names(digest);
  const std::filesystem::path kept = folder_.names(in_force);
  os::remove_entries(folder_.path, [&](const std::filesystem::path& other) {
    return other.extension() == os::RunFolder::kNamesExtension && other != file && other != kept;
  });
  const std::string table = NameTable::format(fleet.id, digest, FleetNews(fleet));
  // Replacing the file takes a free page, which the run folder may not have.
  if (const std::optional<Fleet> old = read(digest);
      old && NameTable::format(old->id, digest, FleetNews(*old)) == table)
    return {};
  return write_config_like(folder_.view(), file, table, Outlasts::process).map([&] {
    file_ = os::open_file(file, O_WRONLY).value_or(os::Descriptor());
    size_ = table.size();
    room_ = std::clamp<std::size_t>((fleet.machines.size() + fleet.workers.size()) / 32, 32, 1024);
  });
}

// Only `fleet show` needs it, so a full run folder fails nothing else.
void NameFiles::write_setup(const Fleet& fleet) {
  Fleet setup = fleet.with_entries_of(
      {.machines = {{.name = "none", .address = "localhost:1", .witness = true}}});
  setup.written = {};
  if (setup == setup_) return;
  const std::filesystem::path file = folder_.setup();
  if (write_config_like(folder_.view(), file, format_fleet(setup, file), Outlasts::process)) {
    setup_ = std::move(setup);
  } else {
    setup_.reset();
    unlink(file.c_str());
  }
}

Result<> NameFiles::publish(const Fleet& fleet, std::uint64_t digest, const FleetNews& news,
                            std::uint64_t in_force) {
  write_setup(fleet);
  if (in_force == last_ && append(fleet.id, digest, news)) return {};
  return write_whole(fleet, digest, in_force);
}

std::optional<Fleet> NameFiles::read(std::uint64_t digest) const {
  const std::string bytes = read_config(folder_.names(digest), Readers::anyone).value_or("");
  const std::optional<NameTable> table = NameTable::over(as_bytes(bytes), digest);
  return table ? std::optional(table->fleet()) : std::nullopt;
}

}  // namespace hearsay::agent
