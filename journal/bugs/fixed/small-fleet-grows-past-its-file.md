# A fleet of one or two grows past its file, and then denies saved state

- Rank: 1
- State: fixed
- Found by: the simulator
- Promises: S4
- Test: `OutgrownBackup.CannotComeOfAFileThatOnlyTheNewcomerHas`, `OutgrownPair.RefusesToBeCalledAPairAgain`, `test_a_machine_that_is_replaced_by_a_join_takes_no_joiners_if_its_fleet_does_not`
- Cost: the new file must reach one of the first two machines

## How it showed

In seed 930007280 on `0127566e`, a newcomer added itself by a file that the founder never got. The founder lost its disk, and gave a sure `empty`. An independent tester (a model) found the other ways below.

## Cause

A small fleet that boots [trusts its file to bound it](lone-founder-behind-a-cut.md), and nothing kept that file true.

## Fix

| The file became false when | Now |
|---|---|
| Only the newcomer's file had the growth | While there are under three witnesses, only their files add machines |
| A member was replaced by `--join`, which made its file joinable | It inherits that its fleet is not |
| An edit cleared `joinable`, or retired the third machine, after others had joined | The agent refuses that edit, and `fleet check --after` warns |
| An image of the disk brought back the mark that `init` leaves | The mark holds only in the boot that made it. This has no test |

Counting retired machines towards the three lost: a fleet of 0.4.0 that had shrunk to two would need a command after each boot.

`SavedOnTwo.AddedMachinesDenyNothingThatTheFirstTwoSaved` grew a fleet in the first way, which once had this fix reverted. It now demands that such newcomers are unsure, and then all that it did, with the file on one of the first two.
