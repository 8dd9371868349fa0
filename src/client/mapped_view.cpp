#include "client/mapped_view.hpp"

#include <fmt/core.h>
#include <sys/resource.h>

#include "ipc/reserves.hpp"
#include "os/clock.hpp"
#include "os/lock.hpp"
#include "os/procfs.hpp"

namespace hearsay {
namespace {

constexpr Time kLookEvery = 50 * kMillisecond;
constexpr std::uint64_t kFamilyMask = ~std::uint64_t{0} >> 8;

// Under `ulimit -v`, room for the largest fleet must not crowd out the mailbox and the program.
std::size_t reserve_for(const std::filesystem::path& file) {
  constexpr std::size_t kLeastGrowth = 12 << 20;
  rlimit limit{};
  std::error_code unknown;
  if (getrlimit(RLIMIT_AS, &limit) != 0 || limit.rlim_cur == RLIM_INFINITY) return kViewReserve;
  const std::size_t size = std::filesystem::file_size(file, unknown);
  return std::min(kViewReserve, std::max<std::size_t>(limit.rlim_cur / 16 * 5,
                                                      unknown ? 0 : size + kLeastGrowth));
}

Result<> check_contents(const Site& site, const os::Mapping& mapping) {
  const auto* header = reinterpret_cast<const ViewHeader*>(mapping.data());
  const std::uint64_t magic =
      mapping.size() < sizeof header->magic ? 0 : header->magic.load(std::memory_order_acquire);
  if (magic != kViewMagic && (magic & kFamilyMask) == kViewFamily) {
    return fail(Errc::incompatible, fmt::format("{} was written by another version of Hearsay",
                                                site.folder.view().native()));
  }
  if (magic != kViewMagic || mapping.size() < sizeof(ViewHeader)) {
    return site.no_agent("is still starting");
  }
  const std::size_t columns = header->columns.load();
  const std::size_t needed = (columns != 0 ? View::bytes : View::memory)(header->geometry, columns);
  if (mapping.size() < needed) {
    return fail(Errc::io, fmt::format("{} is cut short: it should have {} bytes",
                                      site.folder.view().native(), needed));
  }
  if (site.fleet_id && header->fleet_id != site.fleet_id)
    return site.no_agent("belongs to another fleet");
  if (header->pulse.load().state == AgentState::stopped) return site.no_agent("is not running");
  if (const auto own = os::namespace_offset(); own && *own != header->namespace_offset) {
    return site.no_agent("is in a time namespace with another clock, so no age would be right");
  }
  return {};
}

}  // namespace

Site Site::of(const Fleet& fleet, const MachineEntry& machine) {
  return {{fleet.run_dir_of(machine)}, fleet.id, machine.name, fleet.access};
}

tl::unexpected<Error> Site::no_agent(std::string_view state) const {
  return fail(Errc::no_agent, fmt::format("the agent of machine {} {}", machine_name, state));
}

Result<MappedView> MappedView::open(const Site& site) {
  const auto absent = [&] {
    return site.no_agent(
        fmt::format("is not running on this host (looked in {}); start it with: "
                    "hearsay agent --machine {}",
                    site.folder.path.native(), site.machine_name));
  };
  const Result<uid_t> owner = check_permission(site.access, Use::ask);
  if (!owner) return fail(owner.error());
  const bool is_guest = *owner != geteuid();
  const auto explain = [&](const Error& error) {
    if (errno == EACCES && is_guest)
      return site.no_agent("has not opened its run folder to this user: " + error.detail);
    return errno == ENOENT ? absent() : fail(error);
  };

  if (const auto own = os::check_own_folder(site.folder.path, *owner); !own)
    return explain(own.error());
  const std::size_t reserve = reserve_for(site.folder.view());
  auto mapping = os::Mapping::open(site.folder.view(), os::Mapping::Access::read, reserve);
  if (!mapping) return explain(mapping.error());
  if (!is_guest) {
    const auto lock = os::LockFile::open(site.folder.agent_lock());
    if (!lock) return explain(lock.error());
    if (!lock->held_by_another()) return absent();
  }
  if (const auto valid = check_contents(site, *mapping); !valid) return fail(valid.error());
  mapping->limit_to(View::bytes(View(mapping->data()).header->geometry, kMaxWorkers));
  // Another user may not touch the agent's lock, and goes by its pulse.
  if (const View view(mapping->data());
      is_guest &&
      std::abs(view.time_at(os::now()) - view.header->pulse.load().beat) > kHeardWithin) {
    return site.no_agent("is not responding");
  }
  MappedView mapped(site, std::move(*mapping));
  const std::size_t groups =
      (reserve - View::bytes(mapped.view_.header->geometry, 0)) / sizeof(ColumnGroup);
  mapped.view_.mapped_columns = std::min(groups * kBlockCells, kMaxWorkers);
  return mapped;
}

MappedView::MappedView(Site site, os::Mapping mapping)
    : site_(std::move(site)),
      mapping_(std::make_shared<os::Mapping>(std::move(mapping))),
      view_(mapping_->data()) {
  site_.fleet_id = view_.header->fleet_id;
}

Result<os::Mapping> MappedView::map_desks() const {
  if (const auto allowed = check_permission(site_.access, Use::work); !allowed)
    return fail(allowed.error());
  const std::size_t bytes = view_.header->geometry.state.desks_bytes();
  auto memory = os::Mapping::open(site_.folder.state(), os::Mapping::Access::write, bytes);
  if (memory ? memory->size() >= bytes : errno != ENOENT) return memory;
  return site_.no_agent("has not prepared " + site_.folder.state().native());
}

Time MappedView::now() const { return view_.time_at(os::now()); }

void MappedView::look(Time now) {
  next_look_ = now + kLookEvery;
  // A pulse from before a reboot may lie in the future.
  const bool stale = std::abs(view_.time_at(now) - view_.header->pulse.load().beat) > kLookEvery;
  removed_ = stale && mapping_->is_unlinked();
}

bool MappedView::follow(Time now) {
  if (now < next_look_ || !removed(now)) return false;
  auto successor = open(site_);
  if (successor) *this = std::move(*successor);
  return successor.has_value();
}

}  // namespace hearsay
