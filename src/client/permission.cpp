#include "client/permission.hpp"

#include <fmt/format.h>
#include <unistd.h>

#include "base/error.hpp"
#include "os/accounts.hpp"

namespace hearsay {

Result<uid_t> check_permission(const Access& access, Use use) {
  if (access.agent_user.empty()) return geteuid();
  Result<uid_t> owner = os::user_id(access.agent_user);
  if (!owner || *owner == geteuid() || geteuid() == 0) return owner;
  std::string allowed = "user " + access.agent_user;
  for (const std::string& name :
       {access.worker_group, use == Use::ask ? access.observer_group : ""}) {
    if (name.empty()) continue;
    // A container may have no entry for a group that it has no need of.
    if (const auto group = os::group_id(name); group && os::is_in_group(*group)) return owner;
    allowed += " or group " + name;
  }
  return fail(Errc::io,
              fmt::format("user {} may not {}: the fleet file allows that to {}", geteuid(),
                          use == Use::ask ? "ask this fleet" : "run workers or fetch their state",
                          allowed));
}

}  // namespace hearsay
