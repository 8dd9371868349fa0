# A machine that loses a third of its packets lists healthy machines in a reliable answer

- Rank: 1
- State: fixed
- Found by: an independent tester (a model)
- Test: `OnEvidence.AnAskerThatLacksARollDoesNotListItsMachine`, and the simulator's `no evidence` with `lose_packets`
- Cost: an asker in trouble gets `awaited` instead

## How it showed

Promise (1, A1): an answer about silence is right or not reliable. The asker's own trouble must not be put down to another machine.

Steps: 27 machines, one worker each, default threshold. The file also has 900 retired workers, so that rolls are restated as seldom as in a
fleet of that size. The asker's machine loses 35% of its packets each way, for up to 150 s. Nothing else is hurt, and all have CPU.

Seen: it stays reliable, and now and then lists a healthy machine's worker as machine_unheard. With 5, 10 and 20%, none in 20 s each.

## Cause

beats come by every link, so most machines stay heard. A roll comes by one, where TCP is backing off, and so may the
answer to Offers::ask. Roster::tick in src/protocol/liveness/roster.cpp asks only whether a majority is heard.

## Fix

[The rule of evidence](../../evidence.md): past a machine's last word only its neighbours can speak for it. They hear it, so the answer is `awaited`, and a watch is told nothing.
