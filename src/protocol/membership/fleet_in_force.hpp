// Changes `Context::fleet`, with all that the context derives from it: wholly, or not at all.
#pragma once

#include "protocol/common/context.hpp"

namespace hearsay {

class FleetInForce {
 public:
  // Has the rest of the agent follow the context. After a failure it is called again, for the fleet
  // before.
  using Follow = std::function<Result<>(const FleetNews&, bool has_new_plan)>;

  FleetInForce(Context& context, Follow follow) : context_(context), follow_(std::move(follow)) {}

  Result<> replace(Fleet fleet);
  // A worker costs the same in any fleet, and a machine in proportion to the machines.
  Result<> amend(const Amendment& amendment);

 private:
  Result<> take_up(const FleetNews& news, const Census& census, std::uint64_t digest,
                   const std::function<void()>& restore_fleet);

  Context& context_;
  Follow follow_;
};

}  // namespace hearsay
