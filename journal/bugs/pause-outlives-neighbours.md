# Known bug 2, on real processes: if its neighbours reboot during a hypervisor's pause, a machine never counts the lost time, and is reliable

- Rank: 2
- State: open
- Found by: an independent tester (a model), known bugs
- Promises: see below
- Test: tests/bugs/pause-outlives-neighbours.sh, expected to fail
- Cost: none yet

## How it showed, and its likely cause

- Kind: wrong answer. promises.md: "Ages and expiry count that time once it hears a neighbour that was not paused with it"; M36; L1. Only api.md adds "that it knew before".
- Takes: a pause with stopped clocks, during which the other machines reboot: a long suspend of one guest, or maintenance of the whole fleet.
- Saw: 3 s after waking, with 3 of 3 machines heard and `reliable` true, all 20 messages with 8 s to live are handed over 13.4 s old, and a worker that died 13.4 s ago is 3.4 s silent.
  2 of 2 runs. Control (the neighbours do not reboot): none is handed over, and the age is 13.4 s.
- Cause: `HiddenPauses::observe` (src/protocol/liveness/hidden_pauses.cpp) throws the offset away when `identity.copy` differs, and nothing else ever shows the pause.
- Same mistake: by reading, a machine all of whose neighbours were paused with it, though it hears others through them.
- Fix: a neighbour's time since its own boot is a lower bound on the time since its earlier copy was last heard. Where no offset survives a gap, take ages from before it as unknown, and expire what has a deadline.

## Fix

No fix has been tried yet.
