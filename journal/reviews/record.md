# Review of the record

By the fixer of the record (a model), who wrote none of the code under review, against 0127566e.

| What | Verdict |
|---|---|
| The manual on recovery, founding and the upgrade | No weaker than its recorded costs. "A power loss needs no operator" lacked its exception for a joinable fleet of one or two, and now has it |
| tests/record, tests/model, checks of the record | Only additions, and the same seeds. The chamber gives every fleet that is not joinable the mark of `init`, so only the real programs test a founding without it |
| The simulator's operator | It also recovers a joinable fleet of one or two whose agent asks for that, which is the manual's step. Its other grounds are narrower |
| Tests of one or two machines that now run `fleet recover` | Right. Each has lost the disks of all its founders first, so the command is the evidence that the fleet is new. None asserts less, and one test demands the wait without it |
| tests/upgrade/run | Stricter by one sleep |

## Pages that say "impossible" or "given up"

| Page | Verdict |
|---|---|
| [fourth-machine-makes-every-witness-needed](../bugs/fourth-machine-makes-every-witness-needed.md) | It shows that one of two waits must stay, not which. The other was built, and was worse |
| [five-of-seven-cannot-save](../bugs/five-of-seven-cannot-save.md) | It holds while a whole set answers without witnesses, which S5 demands |
| [swap-dead-of-three-stays-unsure](../bugs/swap-dead-of-three-stays-unsure.md), [never-started-machines-block-saving](../bugs/never-started-machines-block-saving.md) | They hold: each has two histories that look the same |
| [upgraded-pair-waits-for-recover](../bugs/upgraded-pair-waits-for-recover.md), [shrunk-fleet-stays-down-after-power-loss](../bugs/shrunk-fleet-stays-down-after-power-loss.md), [added-machine-stops-lone-boot](../bugs/added-machine-stops-lone-boot.md) | They hold, by one argument: two disks may be backups from before a growth |
| [original-starts-below-its-clone](../bugs/original-starts-below-its-clone.md) | It holds, given restarts with no witness. The manual names the limit |
| [cut-runs-out-of-incarnations](../bugs/cut-runs-out-of-incarnations.md) | A limit is proved. Its size is a choice, as the page says |
| [power-loss-with-one-absent-stops-saves](../bugs/power-loss-with-one-absent-stops-saves.md), [new-file-at-boot-stops-all-saving](../bugs/new-file-at-boot-stops-all-saving.md) | One wait, given up after two attempts with a model. Seven seats by default would help some workers, and not make the script hold |

## Do the earlier tests fail without their fixes?

Seven fixes were switched off, one at a time, and each failed its test.

| Switched off | Failed |
|---|---|
| Origins of foundings | `AnOldOnesRecoveryDoesNotOutrankANewOne` |
| Storing the superseded record | `ThePastOutlastsABootBeforeItIsAbsorbed` |
| Outranking a lost move of the same count | `ALostMoveIsOutrankedThoughAnotherHasItsCount` |
| A namesake gives way | `ANamesakeThatHasSavedNothingGivesWay` |
| A lost worker outlasts its machine | `ALostWorkerOutlastsItsWrittenOffMachine` |
| Three disks before a seat goes | `AWitnessStaysUntilThreeOthersHaveSynced` |
| Evidence that a small fleet is new | `test_a_small_file_and_an_empty_disk_found_a_fleet_only_by_the_operators_word` |

## What the releases wrote

The suite had both releases' state folders, and an open vote of 0127566e. 0.4.0 has no record, and so no such vote. It lacked their backups, fleet files and keys, which tests/cli/test_released_state.py now has, as those programs wrote them. No folder of a machine that had joined is among them.
