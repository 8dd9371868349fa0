# Checking the first fixes after 0.5.0

## Testers

Eight independent testers (models) worked on the real programs. Each find has a page under [bugs](bugs/README.md).

| Tried | On | Finds | Of those, brought in by a fix |
|---|---|---|---|
| A record of calls under faults, against the promises | 0b717b7d | 5 | |
| The clients | 0b717b7d | 4 | |
| The operator's tools | 0b717b7d | 2 | |
| Guards, loops, waiters and level 9 | 923f2a73 | 4 | 1 |
| Rings, outlived commits and slow disks | 3539d971 | 10 | 6 |
| Evidence, floors and contacts | a2d3d128 | 3 | 2 |
| Seams, take-overs and write-offs | 6d33a37f | 6 | 3 |
| Unsaved commits, the judge of copies and dead files | 0a001c5f | 4 | 2 |

The record had about 2.4 million messages and 60,000 saves, under kills, pauses, cuts, reboots, lost and rolled-back disks, clones and recoveries, and broke no rule. Spoilt records broke 136 of its checker's 147 rules. It left out most promises about clients, operating, memory and logs. That tester's five finds came from reading and from probes.

**A reader of each change found what its author's tests and the seeds had not.** Two of the worst had one cause: "cannot be had just now" was taken for "nothing to hand on".

Second readers also went through the tests that the fixes had altered. These had become weaker, and were put back or made strict again: a longer time in `NextOwner`, fewer seeds at level 7, a log with no manifest that was restored in part, a `publish --replace` in cases that did not need it, and two tests of take-overs that the longer wait passed by itself.
These are left: the simulated operator gives `loses_state` at every write-off, so no random run meets that guard. `Roster.ANewAgentWaits...` follows the rule of evidence, and so allows a shorter wait. The check `no evidence` needs most machines to be untroubled, and so missed [a sole judge](bugs/fixed/lossy-asker-is-sole-judge.md).

Seed 444 met [an open bug](bugs/unbooted-refounding-ignores-write-offs.md), round which the simulated operator now takes the manual's way. Three failures were put down to a test. The simulated operator now copies a fleet file when the log says so, in a fleet of under three. The fuzzer's writer no longer goes on from a reader's count. The upgrade test builds the last release's recorder and checker from today's sources, since that recorder notes no reading of a request.

## What they cost in speed

0b717b7d and 58495fcf took turns, four runs each, on 32 idle cores, with no trained build. None refused, failed or broke anything, and all polls were usable.

| `hearsay bench` | | 0b717b7d | 58495fcf |
|---|---|---|---|
| `--whole-job --machines 8 --workers 64 --rate 2000` | p99, ms | 0.88 to 0.98 | 0.89 to 1.10 |
| | CPU a message, µs | 74.9 to 76.3 | 74.8 to 76.6 |
| A stream of 128 bytes between two agents | Millions a second | 3.8 to 4.5 | 4.3 to 4.5 |
| The same from 16 threads | Millions a second | 3.6 to 4.1 | 4.0 to 4.4 |
| A stream of 200 KB | A second | 4,600 to 5,300 | 4,900 to 5,700 |
| A round trip | p50, µs | 35 to 38 | 32 to 39 |

So no cost shows at that size. `tests/cost/run` counted 19,648 instructions a message on a slightly earlier tree, against 18,963.
A run of 192 workers on 24 agents, with 81f69a51, showed nothing: its host took away much of the CPU, and the p99 was 21 to 85 ms before and 14 to 146 after.
Not timed: logs, far links, and the smaller send buffers of a fleet of hundreds of machines.

## What failed

- A whole CI beside five builders and two testers had built under a fifth after 16 minutes, and was stopped. The first whole run then failed three fixed seeds, four tests and the upgrade. Most had passed with each part alone, and some had not been run.
- Some tests of the simulator pass by luck of their course, on 0b717b7d too, so any change on the wire can fail them. With other values of `HEARSAY_RIG_SEED`, `LongCopies.BorrowMemoryForAFastLink` failed 15 of 34, `Overload.AnAgentThatIsSwampedAllAtOnceFailsNothing` 2 of 12, `NextOwner.IsNotTheSenderOfTheLastOnesSlowMessages` 3 of 20, and `Credit.DoesNotHoldUpUrgent...` 1 of 12. Those are not traced.
