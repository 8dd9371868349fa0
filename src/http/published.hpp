// Workers' newest published versions and where they are, as the dashboard and the program show
// them.
#pragma once

#include <hearsay/observer.hpp>
#include <map>

#include "http/json.hpp"

namespace hearsay::http {

// What one look found. It has no states' bytes.
struct Published {
  std::map<WorkerId, State> states = {};
  std::string trouble = {};  // Why other workers have no entry.

  // Null unless a version was found or is known to exist.
  [[nodiscard]] const State* version_of(WorkerId worker) const {
    const auto found = states.find(worker);
    if (found == states.end()) return nullptr;
    return found->second.stamp.known() || found->second.newer.known() ? &found->second : nullptr;
  }
};

// All workers, if none are given. Never fails: whatever else is shown is still worth showing.
inline Published find_published(Queries& queries, std::span<const WorkerId> workers = {},
                                Incarnation incarnation = 0) {
  // A machine that has just gone is waited for until it counts as unheard, which takes a second.
  constexpr auto kTimeout = std::chrono::seconds(3);
  if (queries.status().state != AgentState::running)
    return {.trouble = "this machine's agent is not serving"};
  const auto stream = queries.snapshot(Clock::now() + kTimeout, {workers, incarnation, false});
  if (!stream) return {.trouble = stream.error().message()};
  Published published;
  auto next = (*stream)->next();
  for (; next && *next; next = (*stream)->next()) published.states[(*next)->worker] = **next;
  if (!next) published.trouble = next.error().message();
  return published;
}

// `machine_name` takes a machine's id.
template <class MachineName>
Json published_json(const Published& published, WorkerId worker, const MachineName& machine_name) {
  const auto found = published.states.find(worker);
  const bool was_found = found != published.states.end();
  const State state = was_found ? found->second : State{};
  return object_of(
      {{"stamp", stamp_json(state.stamp)},
       {"bytes", state.obstacle == StateObstacle::kept_as_log ? Json() : Json(state.size)},
       {"machines", array_of(state.kept_on, machine_name)},
       {"newer", stamp_json(state.newer)},
       {"out_of_reach", state.out_of_reach},
       {"error", was_found ? Json() : Json(published.trouble)}});
}

}  // namespace hearsay::http
