# Two machines of three that are replaced while they run on behind a cut give an old version as sure

- Rank: 1
- State: fixed
- Found by: the model that fixed [the same for larger fleets](living-witnesses-given-up.md)
- Promises: S4
- Test: `LookalikesOfThree.TwoThatAreReplacedWhileTheyRunSplitNoFleet` and `TwoThatHaveLostTheirDisksSaveAgainAfterARecovery`
- Cost: a fleet of three that loses two disks at once saves nothing, and has no sure fetch, until `hearsay fleet recover`. Messages pass, and its log names that command

## How it showed

Two machines of three were cut off, and others started under their names, with empty disks. That side saved a version, and the originals gave the one before as sure. No command had stated that they were off, and an autoscaler can do this by itself.

## Cause

All three witnesses had answered, and the record went on with two empty disks among them. That spared an operator, but the two originals are a majority too.

## Fix

Where two witnesses decide alone, two empty disks now need a write-off or a recovery, as most of the witnesses do in any larger fleet. [Copies of the old disks](../cloned-pair-runs-on.md) still pass for reboots.

Three tests demanded the old behaviour, and now recover first: `FilesOfThree.BlankDisksDoNotShowThatAMachineNeverRan`, `test_joined_machines_start_again_after_a_power_loss_that_takes_two_disks`, and the case of three in what was `TwoEmptyWitnessesNeedNoOperatorEvenAfterABlackout`. The chaos driver now follows the log's advice too, if the record is still stuck 5 s after the heal. It did so in 3 of 21 short runs on three machines, and all 21 passed.

## The second reading

Another model read the rule and the tests before they were taken. It found the rule right: the branch that it narrows applies only to three witnesses with two empty disks, and where a fourth machine is in service, the two originals can decide nothing. It found the driver looser than before in two ways, and both are mended:

- It recovered whenever an agent had ever advised that, so wrong advice would have rescued a fleet that was stuck within its limits. It now also counts the disks that it has itself wiped or rolled back: two among three machines, and otherwise three.
- A recorded worker gave up any version that was called `superseded`. It now does so only in a fleet that has been recovered.

A third model found that count too wide. It took every disk that was lost in the whole run, so losses that the record had got over one by one still allowed a rescue, and in a long run nearly always. It now takes only those whose machines are still not admitted.
