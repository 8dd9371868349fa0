# Known bug 2, on real processes: if its neighbours reboot during a hypervisor's pause, a machine never counts the lost time, and is reliable

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), known bugs
- Promises: see below
- Test: `NeighboursThatHaveBootedDuringItShowIt` in tests/sim/hidden_pause_test.cpp
- Cost: two more fields in `hello`. A clone whose wall clock was set forward can pass for such a pause on a machine that hears nobody else, whose ages are then too long and whose messages expire early

## How it showed, and its likely cause

- Kind: wrong answer. promises.md: "Ages and expiry count that time once it hears a neighbour that was not paused with it"; M36; L1. Only api.md adds "that it knew before".
- Takes: a pause with stopped clocks, during which the other machines reboot: a long suspend of one guest, or maintenance of the whole fleet.
- Saw: 3 s after waking, with 3 of 3 machines heard and `reliable` true, all 20 messages with 8 s to live are handed over 13.4 s old, and a worker that died 13.4 s ago is 3.4 s silent.
  2 of 2 runs. Control (the neighbours do not reboot): none is handed over, and the age is 13.4 s.
- Cause: `HiddenPauses::observe` (src/protocol/liveness/hidden_pauses.cpp) throws the offset away when `identity.copy` differs, and nothing else ever shows the pause.
- Same mistake: by reading, a machine all of whose neighbours were paused with it, though it hears others through them.
- Fix: a neighbour's time since its own boot is a lower bound on the time since its earlier copy was last heard. Where no offset survives a gap, take ages from before it as unknown, and expire what has a deadline.

## Fix

A greeting now says for how long its agent has run, and what its wall clock reads. A new copy shows a pause if it has run for longer than this machine has missed the old one, and its wall clock has gained at least as much. The gain is then made up, unless a neighbour that was known before speaks within 0.4 s.

- The running time alone was tried first. It took clones for pauses in 24 seeds of 3,000, and once a late frame of the old copy, which is now dated by when it was sent.
- With both, one of those seeds was left: a clone with a stepped clock, heard by a machine that was cut off from the rest. That is the same history as a pause, and the pause is the safe reading. [The rule has since changed](fellow-guest-hides-pause.md).
- A wall clock alone proves nothing, since clocks may be set. So a pause still goes uncounted if every neighbour's agent started only after it, or their wall clocks were set back: the same bytes come from a fleet that rebooted with no pause.
