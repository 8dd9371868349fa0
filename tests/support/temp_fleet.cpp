#include "support/temp_fleet.hpp"

#include <unistd.h>

#include "fleet/save.hpp"

namespace hearsay::test {

TempFolder::TempFolder() : owner_pid_(getpid()) {
  std::string pattern = std::filesystem::temp_directory_path() / "hearsay-test-XXXXXX";
  if (mkdtemp(pattern.data()) == nullptr) {
    throw std::system_error(errno, std::generic_category(), pattern);
  }
  path_ = pattern;
}

TempFolder::~TempFolder() {
  std::error_code ignored;
  if (getpid() == owner_pid_) std::filesystem::remove_all(path_, ignored);
}

TempFleet::TempFleet(FleetPlan plan) : owner_pid_(getpid()) {
  if (plan.hosts.empty()) plan.hosts.resize(plan.machines);
  for (MachineEntry& host : plan.hosts) {
    if (host.address.empty()) host.address = reserve_address();
    if (plan.local_metrics) host.metrics = reserve_address();
  }
  fleet_ = must(create_fleet(file(), plan));
}

TempFleet::~TempFleet() {
  std::error_code ignored;
  if (getpid() == owner_pid_) std::filesystem::remove_all(default_run_dir(fleet_.id), ignored);
}

std::string TempFleet::reserve_address() {
  return ports_.emplace_back(must(ReservedPort::reserve())).address();
}

void TempFleet::edit(const std::function<void(Fleet&)>& change) {
  Fleet next = fleet_;
  change(next);
  must(save_fleet(next, file(), Outlasts::process));
  fleet_ = must(load_fleet(file()));
}

}  // namespace hearsay::test
