#include "client/mapped_names.hpp"

#include <fmt/core.h>

#include "fleet/text.hpp"

namespace hearsay {

Result<MappedNames> MappedNames::open(const Site& site, std::uint64_t digest) {
  const std::filesystem::path file = site.folder.names(digest);
  auto mapping = os::Mapping::open(file, os::Mapping::Access::read, os::Mapping::kAsItIs);
  if (!mapping) return errno == ENOENT ? site.no_agent("is still starting") : fail(mapping.error());
  auto table = NameTable::over({mapping->data(), mapping->size()}, digest);
  if (!table) return fail(Errc::io, file.native() + " is cut short");
  MappedNames names;
  names.mapping_ = std::make_shared<os::Mapping>(std::move(*mapping));
  names.table_ = std::make_shared<NameTable>(std::move(*table));
  names.digest_ = digest;
  return names;
}

std::string MappedNames::machine_name(MachineId id) const {
  const NameTable::Entry* entry = table_->machine(id);
  return entry != nullptr ? std::string(table_->name_of(*entry)) : fmt::format("#{}", id);
}

Result<LocalAgent> LocalAgent::open(const Site& site) {
  return MappedView::open(site).and_then(&LocalAgent::behind);
}

Result<LocalAgent> LocalAgent::behind(const MappedView& view) {
  LocalAgent agent{view, {}};
  return agent.follow_names().map([&] { return agent; });
}

Result<> LocalAgent::follow_names() {
  const auto& in_force = view.view().header->fleet_digest;
  for (;;) {
    const std::uint64_t digest = in_force.load();
    const auto newer = MappedNames::open(view.site(), digest);
    if (newer) names = *newer;
    // Otherwise the agent has removed that table for a later one.
    if (newer || digest == in_force.load()) return newer.map([](const MappedNames&) {});
  }
}

tl::unexpected<Error> no_such_worker(std::string_view name, bool is_retired) {
  return fail(Errc::unknown_worker, is_retired ? fmt::format("worker {} is retired", name)
                                               : "the fleet has no worker named " + quote(name));
}

}  // namespace hearsay
