// How the record's tidings cross a link, which may be one that is soon closed.
#pragma once

#include "protocol/links/links.hpp"
#include "protocol/record/words.hpp"

namespace hearsay::consensus {

void put_tidings(Links& links, Link& link, const Tidings& tidings, Time now);
// Nothing if they are malformed.
std::optional<Tidings> take_tidings(Link& link, Bytes bytes, Time now);

}  // namespace hearsay::consensus
