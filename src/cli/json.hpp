// The JSON forms that several commands share.
#pragma once

#include <hearsay/answers.hpp>

#include "cli/view.hpp"
#include "http/json.hpp"

namespace hearsay::cli {

using http::array_of;
using http::incarnation_json;
using http::Json;
using http::object_of;
using http::stamp_json;

void print_json(const Json& value);

// Null for an age that is not known.
Json milliseconds(Duration duration);

Json coverage_json(const Coverage& coverage);
Json presence_json(const Names& names, const Presence& presence);
Json freshest_json(const Names& names, const Freshest& answer);
Json state_json(const Names& names, const std::string& worker, const State& state);
Json queue_json(const Names& names, const QueueStatus& queue);
Json stuck_json(const Names& names, const StuckChannel& channel);

}  // namespace hearsay::cli
