#include "agent/old_store.hpp"

#include <fcntl.h>
#include <xxhash.h>

#include <set>

#include "agent/idle_copies.hpp"
#include "fleet/files.hpp"
#include "fleet/listing.hpp"
#include "protocol/epochs/floors.hpp"

namespace hearsay::agent {
namespace {

// The layouts of version 3 of the shared memory.
struct OldViewHeader {
  std::array<char, 8> magic;
  std::uint64_t fleet_id;
  std::array<std::byte, 36> unused;
  std::uint32_t max_state_bytes;
  std::uint16_t desks;
  std::array<std::byte, 110> unused_too;
  std::uint32_t store_blocks;

  [[nodiscard]] std::size_t store_offset() const {
    const std::size_t desk_bytes = 3776 + (std::size_t{max_state_bytes} + 63) / 64 * 64;
    return (4288 + desks * desk_bytes + 4095) / 4096 * 4096;
  }
};
static_assert(offsetof(OldViewHeader, desks) == 56 && offsetof(OldViewHeader, store_blocks) == 168);

// Its status board, behind a seqlock, and there the list of the machines in service.
constexpr std::size_t kOldStatusAt = 508'248;
constexpr std::size_t kOldMachinesAt = kOldStatusAt + 8 + 63'264;
constexpr std::size_t kOldMachineBytes = 24;

struct OldBlock {
  std::uint32_t is_first;
  std::uint32_t next;
  Stamp stamp;
  std::uint64_t checksum;
  std::uint32_t length;
  std::uint32_t subject;
  std::array<std::byte, 4056> bytes;
};
static_assert(sizeof(OldBlock) == 4096);

template <class T>
bool read_at(const os::Descriptor& file, std::size_t offset, T& into) {
  return pread(file.get(), &into, sizeof into, static_cast<off_t>(offset)) == sizeof into;
}

bool read_old_view(const Result<os::Descriptor>& file, std::uint64_t fleet_id,
                   OldViewHeader& view) {
  return file && read_at(*file, 0, view) &&
         std::string_view(view.magic.data(), view.magic.size()) == "HRSYVEW3" &&
         view.fleet_id == fleet_id;
}

// The version that starts at that block, if a whole one does.
std::optional<CopyLabel> read_version(const os::Descriptor& file, const OldViewHeader& view,
                                      std::size_t index, Buffer& bytes) {
  OldBlock first{};
  if (!read_at(file, view.store_offset() + index * sizeof first, first) || first.is_first == 0 ||
      first.length > view.max_state_bytes || first.subject >= kMaxWorkers || !first.stamp.known()) {
    return std::nullopt;
  }
  bytes.clear();
  for (OldBlock block = first;;) {
    bytes.append(
        Bytes(block.bytes).first(std::min(block.bytes.size(), first.length - bytes.size())));
    if (bytes.size() == first.length) break;
    if (!read_at(file, view.store_offset() + block.next * sizeof block, block)) return std::nullopt;
  }
  const std::uint64_t seed =
      first.stamp.incarnation * 31 + (first.stamp.event << 16) + first.subject;
  if (XXH3_64bits_withSeed(bytes.data(), bytes.size(), seed) != first.checksum) return std::nullopt;
  // Every version was an event then.
  return CopyLabel::of(static_cast<WorkerId>(first.subject), first.stamp, true, bytes.bytes());
}

}  // namespace

bool needs_upgrade(std::string_view record) {
  const std::optional<Floors::Head> head = Floors::head_of(as_bytes(record));
  return head && head->format == 1;
}

bool has_old_store(const os::RunFolder& run, std::uint64_t fleet_id) {
  OldViewHeader view{};
  return read_old_view(os::open_file(run.view(), O_RDONLY), fleet_id, view);
}

Result<std::size_t> import_old_store(const os::RunFolder& run, const std::filesystem::path& copies,
                                     std::uint64_t fleet_id) {
  const auto view_file = os::open_file(run.view(), O_RDONLY);
  OldViewHeader view{};
  if (!read_old_view(view_file, fleet_id, view) || view.store_blocks == 0) return 0;
  const auto store = os::open_file(run.state(), O_RDONLY);
  if (!store) return errno == ENOENT ? Result<std::size_t>(0) : fail(store.error());
  Result<IdleCopies> file = IdleCopies::open(copies);
  if (!file) return fail(file.error());
  Result<CopyScan> scan = file->scan(fleet_id);
  if (!scan) return fail(scan.error());
  std::set<CopyLabel> present;
  for (const CopyScan::Copy& copy : scan->finish()) present.insert(copy.label);

  std::size_t count = 0;
  Buffer bytes;
  const std::size_t most = static_cast<std::size_t>(lseek(store->get(), 0, SEEK_END)) / 4096;
  for (std::size_t index = 0; index < std::min<std::size_t>(view.store_blocks, most); ++index) {
    const std::optional<CopyLabel> label = read_version(*store, view, index, bytes);
    if (!label) continue;
    const auto later = present.lower_bound(*label);
    if (later != present.end() && later->subject == label->subject &&
        later->stamp.incarnation == label->stamp.incarnation) {
      continue;
    }
    Buffer out;
    put_copy(out, fleet_id, *label, bytes.bytes());
    if (const Result<> added = file->append({out.data(), out.size()}); !added)
      return fail(added.error());
    ++count;
  }
  return count;
}

MachineList retired_before_upgrade(const os::RunFolder& run, std::uint64_t fleet_id) {
  const auto file = os::open_file(run.view(), O_RDONLY);
  OldViewHeader view{};
  std::uint64_t version = 0;
  std::uint64_t count = 0;
  if (!read_old_view(file, fleet_id, view) || !read_at(*file, kOldStatusAt, version) ||
      version % 2 != 0 || !read_at(*file, kOldMachinesAt, count) || count == 0 ||
      count > kMaxMachines) {
    return {};
  }
  MachineList retired;
  const std::string names = read_config(run.listing(), Readers::anyone).value_or("");
  std::string_view rest = names;
  while (const std::optional<ListedName> name = take_listed_name(rest)) {
    if (name->kind == ListedName::Kind::machine) retired.insert(name->id);
  }
  for (std::size_t index = 0; index < count; ++index) {
    MachineId machine = 0;
    if (!read_at(*file, kOldMachinesAt + sizeof count + index * kOldMachineBytes, machine))
      return {};
    retired.erase(machine);
  }
  return retired;
}

Result<> upgrade_record(const MachineFolders& folders, const Fleet& fleet) {
  MachineList retired = retired_before_upgrade(folders.run, fleet.id);
  // An agent that dies as it takes up a file has named its new machines, but not yet shown them.
  std::erase_if(retired, [&](MachineId machine) {
    const MachineEntry* entry = fleet.machine(machine);
    return entry == nullptr || !entry->retired;
  });
  const Result<std::string> record = folders.read_record();
  if (!record) return fail(record.error());
  Floors floors;
  // Whatever is wrong with it is reported when the node starts.
  if (!floors.load(as_bytes(*record), fleet)) return {};
  floors.account_for(retired);
  Buffer updated;
  floors.save(updated, fleet.id);
  return folders.store_record(as_text(updated.bytes()));
}

}  // namespace hearsay::agent
