// Says in sentences why a worker is flagged or its channels are stuck.
#pragma once

#include "cli/view.hpp"
#include "http/explanation.hpp"

namespace hearsay::cli {

using http::Explanation;

// Says that the worker which read a subject's last message can no longer be asked.
std::string describe_lost_reader(const Names& names, const Holder& reader,
                                 std::string_view subject);

std::vector<std::string> sentences(const Names& names, const Explanation& explanation);

}  // namespace hearsay::cli
