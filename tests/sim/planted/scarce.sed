# HEARSAY_PLANT=scarce shrinks limits that only large, busy or old fleets reach, so that a small
# one reaches them in seconds. Every promise must still hold.

# The valve opens for one run in four.
# in protocol/channels/valve.cpp
s/constexpr (\S+ kValveTime =)/const \1 PLANTED("scarce") ? kMillisecond :/
s/!bytes_\.allows\(now\)/(& || (PLANTED("scarce") \&\& context_.random() % 4 == 0))/

# A few unread messages are a backlog, which often has to pause.
# in protocol/channels/outbound.cpp
s/constexpr (\S+ kDeepQueue =)/const \1 PLANTED("scarce") ? 2 :/
s/!budget\.allows\(context_\.now\)/(& || (PLANTED("scarce") \&\& context_.random() % 2 == 0))/

# Any channel to an absent worker is one of many.
s/constexpr (\S+ kManyChannels =)/const \1 PLANTED("scarce") ? 0 :/

# Now and then, references are evicted.
# in protocol/sessions/sessions.cpp
s/context_\.plan\.reference_bytes/(PLANTED("scarce") \&\& context_.random() % 100 == 0 ? 0 : &)/
