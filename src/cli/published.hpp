// How `why` and `freshest` show a worker's newest published version.
#pragma once

#include "cli/view.hpp"
#include "http/published.hpp"

namespace hearsay::cli {

using http::find_published;
using http::Published;

// A phrase for a table's cell.
std::string brief_published(const Names& names, const Published& published, WorkerId worker);
// A sentence. Nothing for a worker that is known to have published nothing.
std::optional<std::string> describe_published(const Names& names, const Published& published,
                                              WorkerId worker);
http::Json published_json(const Names& names, const Published& published, WorkerId worker);

// The reason and the cure.
std::string describe(const Names& names, StateObstacle obstacle,
                     const std::vector<MachineId>& awaited);

}  // namespace hearsay::cli
