# A starved machine lists healthy ones behind a stopped relay, in a reliable answer

- Rank: 1
- State: fixed
- Found by: an independent tester (a model)
- Test: `OnEvidence.AnAskerThatLacksARollDoesNotListItsMachine`, and the simulator's `no evidence`
- Cost: an asker in trouble gets `awaited` instead

## How it showed

Promise (1, A1): an answer about silence is right or not reliable, and trouble elsewhere marks only the entries that it touches.
This is a second way to the known issue starved-asker-lists-healthy-machine. Which of the two the real machines had is not known.

Steps: 25 machines, a grid, with one worker each and the default threshold. The file also has 900 retired workers, so that rolls
are restated as seldom as in a fleet of that size. The asker's agent is 2 ms from the others, and runs for 2 ms in each 150, so it
never doubts itself. One of its neighbours' agents is stopped for 1.2 s, up to 32 times.

Seen: in about half of those stops, the asker lists healthy machines behind that relay as machine_unheard in a reliable answer.
An asker with CPU to spare, which uses the same relays, lists only the stopped machine.

## Cause

Cause (traced in a build with prints; one that leaves the period below unscaled listed none in 32 stops):
a roll comes down one tree, and beats by other links do not count until it has come. Beats::is_overdue in
src/protocol/gossip/beats.cpp asks for a missing roll after 225 ms plus policy.claims.period(kTick). That is 250 ms with CPU to spare,
but 625 ms once the agent sheds work sixteenfold. The ask waits for a turn and its answer for another, and the worker is listed at
850 ms. All that time the asker has the machine's beats, and knows that it only lacks the roll.

## Fix

[The rule of evidence](../../evidence.md): past a machine's last word only its neighbours can speak for it. They hear it, so the answer is `awaited`, and a watch is told nothing.
