# HEARSAY_PLANT=scarce shrinks limits that only large, busy or old fleets reach, so that a small
# one reaches them in seconds. Every promise must still hold.

# Now and then, references are evicted.
# in protocol/sessions/sessions.cpp
s/context_\.plan\.reference_bytes/(PLANTED("scarce") \&\& context_.random() % 100 == 0 ? 0 : &)/

# Lanes fill.
s/offer\(session, timing_\.tuning\.lane_bytes/offer(session, PLANTED("scarce") ? kScarceLaneBytes : timing_.tuning.lane_bytes/

# The tables of questions fill.
# in protocol/sessions/requests.cpp
s/entries\.size\(\) < most/entries.size() < (PLANTED("scarce") ? 4 : most)/
s/held < kFewForEach/held < (PLANTED("scarce") ? 1 : kFewForEach)/

# Sessions wait their turn for the memory of one large record.
# in protocol/sessions/stream_memory.cpp
s/return plan_\.stream_bytes - std::max\(/if (PLANTED("scarce")) return largest();\n&/
# in protocol/sessions/reassembly.cpp
s/return std::max\(left_of\(plan_\.reassembly_bytes, spare_bytes/if (PLANTED("scarce")) return largest();\n&/

# An agent is killed only where it calls its host. This lets it die between a merge and its letter.
# in protocol/messages/channels/inbound.cpp
s/if \(names_earlier_rises\) return;/if (PLANTED("scarce")) (void)context_.host.is_open(receiver.id);\n&/
