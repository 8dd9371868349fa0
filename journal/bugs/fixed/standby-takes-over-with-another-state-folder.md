# Standbys take over on empty state folders, and saved state is then surely denied

- Rank: 1
- State: fixed
- Found by: an independent tester (a model)
- Test: `test_a_copy_of_the_fleet_file_elsewhere_starts_no_agent_on_an_empty_disk`
- Cost: To change `state_dir` without moving the folder, the run folder must be removed, as the manual always said

## How it showed

Promise (V9, R4, S1; running.md "Upgrade", operations.md "Changing the fleet"): a standby prepares or says why it could not start, and a file that changes `state_dir` is refused until the machine has been stopped and its run folder removed. An upgrade keeps saved state.

Steps, with no fault: seven machines, with the default `state_dir`, which is beside the fleet file. The new release is unpacked in a folder of its own, with an unchanged copy of the fleet file and the key. Each agent in turn is handed over to a standby that is started there, 1.5 s apart, as the manual has it. Each prints `standing by` and `serving`, and warns of nothing. But each has begun on an empty state folder. Afterwards `log read` says for sure that w0 has no saved state, and `snapshot` exits with 0 without it. The old folders still have it.

## Cause

A standby made the state folder that its own file named, and nothing compared that with the running agent's. A relative `state_dir` is spelt the same in a copy of the file. A plain restart from such a copy did the same.

## Fix

A standby is ready only if the running agent holds the lock of the standby's own state folder. Paths cannot tell: in another container the same path may be another volume, and another path the same one.

A plain start has no running agent to go by. It is refused if the run folder's `setup` names another state folder, unless the machine's incarnation record has been moved from there to the new one. At first it passed if it could not see the old folder, as another container cannot. After a boot the run folder is gone, and nothing shows the old folder: the machine then counts as one with an empty disk, as the manual says.

Each test that is named above was seen to fail on 0b717b7d.
