# `close` turned confirmed and expired messages `unknown`, though its own agent had their outcomes

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), core
- Promises: M6, M37
- Test: `KeptFates.AreAllToldToASenderThatCloses` in tests/sim/kept_fates_test.cpp, and `Outcomes.ACloseWithNoTimeToWaitStillGivesThoseThatTheAgentHas` in tests/runtime/outcomes_test.cpp
- Cost: `close` may pass its deadline while it collects those outcomes. They take [about 0.2 MB](close-passes-memory-bound.md) until the program takes them

## How it showed

A sender with 1,000 unread failures closed. It got `outcomes_unread`, and then `unknown` for 968 of 2,000 messages, of which 484 were confirmed.

## Cause

A worker sees eight runs of a channel's outcomes at a time. The rest wait in its agent's fate log, and `close` called those `unknown`.

## Fix

From `begin_close` on, the worker empties each ring as it fills, up to 36,000 runs, which is more than the log holds. `close` waits for those past its deadline, for as long as they keep coming.
It cannot read the log itself, since the agent reuses the places and gives their memory back at any time.

Two cases stay `unknown`: runs beyond those 36,000, for which `close` still fails with `outcomes_unread`, and those of an agent that is down or stalled during the close.
