# Under faults, a reliable `freshest` can rarely leave out a better holder or a later reader

- Rank: 2
- State: fixed
- Found by: the simulator
- Promises: K2, K18
- Test: `ANewWorkerIsNamedByAnAgentThatStartedSince`, `AReaderThatWasPushedOutByOneSinceLostComesBack`, `ALossJustBeforeTheSubjectRestartsIsNotForgotten` and `AForgottenReaderOfARetiredSubjectIsNotReliablyLeftOut` in tests/sim/reliable_holders_test.cpp
- Cost: while any machine has had doubts for half a second, and so for 12 s after workers are added, an answer that leaves out two or more needs rows. A few more claims after a loss. An answer about a retired subject is not reliable once a reading of it is forgotten

## How it showed

The checks of every asker's reliable answers fail in about one seed in 1,000 to 2,000. Seed 71000111 (`wrong holder`) is one event short. Seed 71001352 on b699e63 (`wrong reader`) names no reader though one had read. That seed passes on later commits only because its run has shifted.

## Cause

Six seeds of 26,000 were traced, by printing the asker's tables at the violation and every claim about that subject. They had four causes. Each takes "my table has no sign of trouble" for proof that all tables are alike.

| Seed | Cause |
|---|---|
| 71000111 and 90014471 on 800e4bc | Machines doubt a new worker for 10 s, and keep places for its heirs. An agent that started with that worker in its file has no doubt, and took all four places for exact. A doubted holder that had been dropped left no mark either |
| 90017261 on 800e4bc | A reader was pushed out by one that was then lost. Its own machine had never heard of that one, so its table was not shaken, and it did not repeat the claim. Only claims that were turned away had been kept |
| 91001205, on no commit | A holder was lost just before the subject restarted. The floor for holders who can no longer claim was recorded only for losses after that |
| 91000115, on no commit | A reading of a retired subject had no place, and was forgotten. The better readers were lost, and a machine that had booted since knew of no loss |

## Fix

Each is now said aloud, as a remark in the feed of claims: see [the rule](../../rules/whoever-drops-a-claim-asks-again.md).

- A machine whose doubts last says so twice a second and in each repair, and every view shows it. In every bulletin, that took enough of a narrow link to fail `OneThatNarrowsSuddenlyFailsNothing`. Sharing each doubt would have been exact, but costs an entry for each new worker in each repair.
- A machine whose full table loses an entry, or that dropped one in doubt, asks all to repeat their claims about that subject. Keeping pushed-out entries instead would take memory for each subject.
- The floor is recorded at every loss, and dropped at the subject's restart only if the loss was long ago.
- A reading that has a place is claimed before its contact is given up. One that has none marks the subject.

A wrong guess: the last was first put down to an agent that died with the claim still in its memory. A staged test of that passed without any fix, and the trace then showed that the claim had no rank.

The simulator's demand for reliable answers in a calm fleet left out tables with a doubted entry. It now leaves out the time for which the view shows doubts, which is wider, and only for questions that leave out two or more.
