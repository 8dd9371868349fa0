#include "protocol/membership/fleet_in_force.hpp"

#include "base/error.hpp"

namespace hearsay {

Result<> FleetInForce::replace(Fleet fleet) {
  Fleet& in_force = context_.fleet;
  std::swap(in_force, fleet);
  return take_up(FleetNews(in_force), {in_force, context_.self}, digest_of(in_force),
                 [&] { in_force = std::move(fleet); });
}

Result<> FleetInForce::amend(const Amendment& amendment) {
  if (amendment.is_empty()) return {};
  Fleet& in_force = context_.fleet;
  const Amendment replaced = replaced_by(amendment, in_force);
  hearsay::amend(in_force, amendment);
  Census census = context_.census;
  census.follow(in_force, amendment, replaced);
  const FleetNews news(amendment);
  return take_up(news, census,
                 context_.fleet_digest - digest_of(FleetNews(replaced)) + digest_of(news),
                 [&] { take_back(in_force, amendment, replaced); });
}

Result<> FleetInForce::take_up(const FleetNews& news, const Census& census, std::uint64_t digest,
                               const std::function<void()>& restore_fleet) {
  const auto follow = [this](const FleetNews& changed, const MemoryPlan& plan, bool is_new) {
    context_.plan = plan;
    context_.plan.max_columns = std::max(plan.max_columns, context_.columns);
    if (!changed.machines.empty())
      context_.topology.follow(context_.fleet, context_.self, context_.tuning.network.shape);
    return follow_(changed, is_new);
  };
  const bool has_new_plan = news.is_all_new || census != context_.census;
  const MemoryPlan old_plan = context_.plan;
  const Result<MemoryPlan> plan = has_new_plan ? plan_memory(census, &old_plan.geometry) : old_plan;
  if (!plan) {
    restore_fleet();
    return fail(plan.error());
  }
  const Census old_census = std::exchange(context_.census, census);
  const std::uint64_t old_digest = std::exchange(context_.fleet_digest, digest);
  Result<> followed = follow(news, *plan, has_new_plan);
  if (followed) return {};
  restore_fleet();
  context_.census = old_census;
  context_.fleet_digest = old_digest;
  // If going back fails too, the next change mends it.
  std::ignore = follow(FleetNews(context_.fleet), old_plan, true);
  return followed;
}

}  // namespace hearsay
