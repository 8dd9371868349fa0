# HEARSAY_PLANT=scarce shrinks limits that only large, busy or old fleets reach, so that a small
# one reaches them in seconds. Every promise must still hold.

# Now and then, references are evicted.
# in protocol/sessions/sessions.cpp
s/context_\.plan\.reference_bytes/(PLANTED("scarce") \&\& context_.random() % 100 == 0 ? 0 : &)/
