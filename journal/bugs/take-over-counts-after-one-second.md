# `take_over` counts after 1 s, not 5, so an agent's restart can evict its workers

- Rank: 2
- State: open
- Found by: an independent tester (a model)
- Test: none yet
- Cost: none

## How it shows

F4, state.md: "`take_over` counts once the old machine is unheard, which takes about 5 s." R7: until then a running worker gives `name_in_use`.
running.md: workers outlive a restart of their agent, and nothing fails "if it is back within `delivery_timeout`", which is 5 s.

Five machines, default settings. A spare on m1 keeps trying to open w0 with `join` and `take_over`, and gets `name_in_use`. m0's agent is stopped,
and started again after 2 s. Expected: w0 runs on. Seen: the spare has it after 1.0 to 1.3 s, and w0 is evicted. CONTROL=1: the agent is back at once.

## Cause

Cause (read): `Registrar::move` goes by `Roster::is_reachable`, whose `unheard_timeout` is 1 s. The manual's figure is not the code's.
