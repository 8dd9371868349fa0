// The scripted machines' answers about their workers' rows.
#pragma once

#include "bench/lone_agent/script/scripted_knowledge.hpp"
#include "protocol/gossip/repairs.hpp"

namespace hearsay::lone {

// For the machine that the cast speaks as. Every worker has passed the highest base.
void put_rows(const Cast& cast, const ScriptedKnowledge& knowledge, const Ask& ask, Lane& lane);

}  // namespace hearsay::lone
