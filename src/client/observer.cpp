#include "client/observer.hpp"

#include <unistd.h>

namespace hearsay {
namespace {

Result<std::vector<Site>> candidates(const LoadedFleet& loaded, const std::string& machine_name) {
  if (!machine_name.empty()) {
    return loaded.machine(machine_name).map([&](const MachineEntry* machine) {
      return std::vector{Site::of(loaded.fleet, *machine)};
    });
  }
  std::vector<Site> sites;
  for (const MachineEntry& machine : loaded.fleet.machines) {
    if (!machine.retired) sites.push_back(Site::of(loaded.fleet, machine));
  }
  // A retired machine's agent runs on while it hands its copies on. But an observer keeps to one
  // machine, so it must not take that one while another of this host restarts.
  const auto is_here = [](const Site& site) { return access(site.folder.path.c_str(), F_OK) == 0; };
  const auto& machines = loaded.fleet.machines;
  if (sites.size() == machines.size() || std::ranges::any_of(sites, is_here)) return sites;
  for (const MachineEntry& machine : machines) {
    if (machine.retired && is_here(Site::of(loaded.fleet, machine)))
      sites.push_back(Site::of(loaded.fleet, machine));
  }
  return sites;
}

Result<MappedView> first_running(const std::vector<Site>& sites) {
  if (sites.size() == 1) return MappedView::open(sites.front());
  for (const Site& site : sites) {
    auto view = MappedView::open(site);
    if (view || view.error().code != Errc::no_agent) return view;
  }
  return fail(Errc::no_agent,
              "no agent of this fleet is running on this host; start one with `hearsay agent`, "
              "or those of a local fleet with `hearsay up`");
}

}  // namespace

Result<std::unique_ptr<Observer>> Observer::open(const ObserverOptions& options) {
  const auto loaded = LoadedFleet::load(options.fleet);
  if (!loaded) return fail(loaded.error());
  return open_observer(*loaded, options.machine, options.timeout);
}

Result<std::unique_ptr<Observer>> open_observer(const LoadedFleet& loaded,
                                                const std::string& machine, Duration timeout) {
  const auto sites = candidates(loaded, machine);
  if (!sites) return fail(sites.error());
  auto view = os::retry_until(os::time_after(timeout), Errc::no_agent,
                              [&] { return first_running(*sites); });
  if (!view) return fail(view.error());
  auto directory = std::make_unique<Directory>(loaded, view->site().folder);
  return std::make_unique<ViewObserver>(std::move(*view), std::move(directory));
}

}  // namespace hearsay
