# HEARSAY_PLANT=scarce shrinks limits that only large, busy or old fleets reach, so that a small
# one reaches them in seconds. Every promise must still hold.

# Now and then, references are evicted.
# in protocol/sessions/sessions.cpp
s/context_\.plan\.reference_bytes/(PLANTED("scarce") \&\& context_.random() % 100 == 0 ? 0 : &)/

# Lanes fill.
s/std::min\(timing_\.tuning\.lane_bytes/std::min(PLANTED("scarce") ? kScarceLaneBytes : timing_.tuning.lane_bytes/

# An agent is killed only where it calls its host. This lets it die between a merge and its letter.
# in protocol/channels/inbound.cpp
s/if \(names_earlier_rises\) return;/if (PLANTED("scarce")) (void)context_.host.is_open(receiver.id);\n&/
