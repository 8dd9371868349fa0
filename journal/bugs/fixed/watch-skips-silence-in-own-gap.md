# A watch says nothing, not even `missed`, of a silence while its own agent was stopped

- Rank: 3
- State: fixed
- Found by: an independent tester (a model)
- Test: `WatchGaps`
- Cost: a `missed` after an agent's stall or absence that is longer than the threshold

## How it showed

Promise (A19; observer.hpp, answers.hpp): a watch gives each start, silence and return, or `missed`.

Steps: three machines, one worker each. One agent is stopped for 4.6 s, and in a second round restarted after as long. Meanwhile
another machine's worker stalls for 4 s, four times the threshold, and returns. A watch on the third machine is the witness.

Seen: the witness is told went_silent and came_back. The watch on the first machine is told nothing at all, not even `missed`.

## Cause

Roster::judge in src/protocol/liveness/roster.cpp judges as of the gap's start until the agent has caught up, and by
then the worker is back. Roster::note_gap leads to a `missed` only for boots (may_have_missed_boots_), and follow_count only for
starts. Nothing says so for a gap that is longer than silence_threshold.

## Fix

When this machine has had no word for a second, or for the threshold if that is less and its own agent was away, it notes the oldest sign of life among the living. If that is past the threshold once word has come, watches are told `missed`. The same holds while a late machine's word is awaited, in which [the rule of evidence](../../evidence.md) has a watch wait.
