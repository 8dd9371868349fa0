# A reliable `freshest_exact` can lack what a worker had just learned from a question

- Rank: 1
- State: fixed
- Found by: an independent tester (a model)
- Test: `LateProof.AnExactAnswerHasWhatAQueryTaughtJustBefore`
- Cost: a look at each worker's mailbox for each canvass

## How it showed

Promise (1, A10; observer.hpp): freshest_exact has all that the workers of the answering machines knew when the call began.
"What a worker learns from [a question] becomes its own knowledge."

Steps: three machines, default settings, no fault. The way back from m1 takes 10 ms longer than the way there. w1 on m1 learns a
new event of w0 by asking knows(w3, w0). Once that has returned, an observer on m2 calls freshest_exact(w0) with w3 excluded. Two
other observers on m2 ask about w0 too. This is repeated for up to 60 s.

Seen: about one reliable answer in ten, with no machine unanswered, lacks that event. With even delays it showed once in 376 calls,
and with one caller (CALLERS=1) never in 281.

## Cause

Canvasses::put_answer in src/protocol/holders/canvasses_sessions.cpp reads the rows as the agent last absorbed them, and
only Exchange::tick absorbs what queries taught. It works while the question comes after the answering agent's tick: ticks are aligned,
and a canvass begins a tick after its ask. But a call also takes any canvass that another's ask began later than itself
(ViewReader::freshest_exact), and uneven delays shift the ticks.

## Fix

A machine takes in what queries have taught its workers when a canvass begins there, or its questions come. The simulator missed it since it has one exact question on each machine at a time, and those begin at a tick.
