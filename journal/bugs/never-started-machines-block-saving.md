# Three started machines of a new fleet of five can save nothing, though the manual leaves never-started machines out

- Rank: 2
- State: impossible
- Found by: an independent tester (a model), state
- Promises: S29
- Test: tests/bugs/never-started-machines-block-saving.sh, expected to fail. `WaitingAgents.OneOfThreeAmongFiveSaysWhyItCannotSave` in tests/sim/waiting_agents_test.cpp
- Cost: none

## How it showed

Three started machines of a new fleet of five could save nothing, and nothing said why.

## Cause

A boot must be known to half of the witnesses besides the machine itself before those that never started are left out.

## Fix

None is possible. Take three histories of five machines.

| | m0, m1, m2 | m3, m4 | Demanded |
|---|---|---|---|
| A | Start on empty disks | Have never started | The three save |
| B | m0 runs on. m1 and m2 lose power | Run | m0, m3 and m4 give sure answers (S9) |
| C | As in B. Then three new hosts start under those names, behind a cut | Run | No saved version is denied (S4) |

The new hosts of C see just what the three of A see: empty disks, and no answer from m3 or m4. The old three see just what they see in B. So if A saves, C denies a saved version. Only one disk counts as lost after that save, the clone's.

`LookalikesOfFive.ThreeEmptyDisksDoNotShowThatTheOtherTwoNeverStarted` is C. With the condition taken out, m4 gave the old version as sure.

Since the fleet record, the manual leaves no witness out: a new fleet starts each once, or writes it off. A save or a fetch that waits says `no_record`, and names them. So no promise is broken, and the script is gone.

**Checked by a second model: it holds.** The three of A and of C get the same bytes from their disks and their links. A time of creation in the fleet file would only make C less likely. In C the operator does replace most of the witnesses, but m3 and m4 are given up by nobody, and today they deny nothing. To let A save would trade a wait for a wrong version.
