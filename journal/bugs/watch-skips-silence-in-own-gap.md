# A watch says nothing, not even `missed`, of a silence while its own agent was stopped

- Rank: 3
- State: open
- Found by: an independent tester (a model)
- Test: none yet
- Cost: none

## How it shows

Promise (A19; observer.hpp, answers.hpp): a watch gives each start, silence and return, or `missed`.

Steps: three machines, one worker each. One agent is stopped for 4.6 s, and in a second round restarted after as long. Meanwhile
another machine's worker stalls for 4 s, four times the threshold, and returns. A watch on the third machine is the witness.

Seen: the witness is told went_silent and came_back. The watch on the first machine is told nothing at all, not even `missed`.

## Cause

Cause (read): Roster::judge in src/protocol/liveness/roster.cpp judges as of the gap's start until the agent has caught up, and by
then the worker is back. Roster::note_gap leads to a `missed` only for boots (may_have_missed_boots_), and follow_count only for
starts. Nothing says so for a gap that is longer than silence_threshold.

CONTROL=1 leaves the agent running.
