#include "cli/published.hpp"

#include <fmt/format.h>

#include "cli/table.hpp"
#include "ipc/set_marks.hpp"

namespace hearsay::cli {
namespace {

std::string describe_copies(const Names& names, const State& state) {
  if (state.kept_on.empty())
    return "not yet saved on any machine in reach, though an earlier one may be";
  return fmt::format("on {}", fmt::join(names.machines(state.kept_on), ", "));
}

}  // namespace

std::string brief_published(const Names& names, const Published& published, WorkerId worker) {
  const auto found = published.states.find(worker);
  if (found == published.states.end()) return "?";
  const State& state = found->second;
  if (state.newer.known()) return describe(state.newer) + ", out of reach";
  if (!state.stamp.known()) return state.out_of_reach ? "out of reach" : "-";
  return describe(state.stamp) + ", " + describe_copies(names, state);
}

std::optional<std::string> describe_published(const Names& names, const Published& published,
                                              WorkerId worker) {
  const auto found = published.states.find(worker);
  if (found == published.states.end())
    return fmt::format("Its published state cannot be looked up: {}.", published.trouble);
  const State& state = found->second;
  const std::string size =
      state.obstacle == StateObstacle::kept_as_log ? "a log" : rough_size(state.size);
  const std::string held =
      fmt::format("{} ({}), {}", describe(state.stamp), size, describe_copies(names, state));
  if (state.newer.known()) {
    return fmt::format("Its newest published state, {}, is out of reach.{}", describe(state.newer),
                       state.stamp.known() ? " The newest in reach is " + held + "." : "");
  }
  if (state.stamp.known()) {
    return fmt::format("Its newest published state is {}.{}", held,
                       state.out_of_reach ? " A later one may be out of reach." : "");
  }
  if (state.out_of_reach)
    return "The machines that would keep its published state are out of reach.";
  return std::nullopt;
}

std::string describe(const Names& names, StateObstacle obstacle,
                     const std::vector<MachineId>& awaited) {
  return Impasse::of(obstacle, awaited).describe([&](MachineId id) { return names.machine(id); });
}

http::Json published_json(const Names& names, const Published& published, WorkerId worker) {
  return http::published_json(published, worker, [&](MachineId id) { return names.machine(id); });
}

}  // namespace hearsay::cli
