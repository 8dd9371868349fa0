// A run's figures. docs/internals/benchmark-method.md explains each.
#pragma once

#include <nlohmann/json.hpp>

#include "bench/lone_agent/scene.hpp"

namespace hearsay::lone {

using Figures = nlohmann::ordered_json;

struct Window {
  Reading before;
  Reading after;
  CpuProfile profile;
};

Figures fleet_figures(const Scene& scene);
Figures start_figures(const Scene& scene, const Reading& ready);
Figures load_figures(const Window& window);
Figures setback_figures(const Reading& last);
Figures idle_figures(const Window& window);
// `resident` is the agent's memory under load.
Figures memory_figures(const Scene& scene, const Shares& resident);
// The total, and then the parts from the largest down.
Figures in_parts(const Shares& shares);
std::string format_figures(const Figures& figures);

}  // namespace hearsay::lone
