#include "cli/confirmation.hpp"

#include <fcntl.h>
#include <unistd.h>

#include <thread>

#include "cli/published.hpp"
#include "client/permission.hpp"
#include "client/snapshot.hpp"

namespace hearsay::cli {

Confirmation confirm(Names& names, Deadline deadline) {
  const Result<RecordCheck> check = check_record(names.agent().view, deadline);
  names.reload();
  // Addresses and marks change under the same digest.
  if (auto latest = LocalAgent::behind(names.agent().view))
    names = {names.finder(), std::move(*latest)};
  if (!check) return {check.error().message()};
  if (const Impasse& impasse = check->impasse; impasse.obstacle == StateObstacle::no_record)
    return {describe(names, impasse.obstacle, impasse.machines())};
  if (check->impasse)
    return {"too few witnesses confirm this machine's fleet record", check->lineage};
  if (!names.agent().view.view().left_out().empty())
    return {"this machine's agent has no room for all of the fleet", check->lineage, true};
  return {.lineage = check->lineage};
}

Confirmation confirm_by(Names& names, Deadline deadline) {
  constexpr Duration kAskAgainAfter = std::chrono::milliseconds(100);
  Confirmation last = confirm(names, deadline);
  while (!last.doubt.empty() && Clock::now() < deadline) {
    std::this_thread::sleep_for(kAskAgainAfter);
    // An answer that the deadline cuts short says less than the one before.
    if (Confirmation next = confirm(names, deadline); next.doubt.empty() || Clock::now() < deadline)
      last = std::move(next);
  }
  return last;
}

bool may_confirm(const Names& names) {
  const Site& site = names.agent().view.site();
  return check_permission(site.access, Use::work) &&
         faccessat(AT_FDCWD, site.folder.state().c_str(), W_OK, AT_EACCESS) == 0;
}

}  // namespace hearsay::cli
