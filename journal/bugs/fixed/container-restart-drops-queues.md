# Restarting the agent's container under LXC or systemd-nspawn evicts the running workers and drops their queues

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), field
- Promises: U27, U7
- Test: `test_a_container_that_gets_a_new_boot_id_keeps_its_workers` in tests/cli/test_agent_process.py
- Cost: none. Before Linux 5.13, or with a run folder that is not on a tmpfs, a new boot id is still a reboot

## How it showed

The agent's container was restarted under a runtime that shows each start a new boot id. Its running worker was evicted, and 100 queued messages became `unknown`.

## Cause

Another boot id was taken for a reboot, and the shared memory was thrown away.

## Fix

No tmpfs outlives a boot, and each has a random id. The run folder's file `boot` notes that id with the boot id first seen, which then stands for as long as the tmpfs does. Trusting any folder on a tmpfs would be wrong, since one can be filled from a copy: `test_a_run_folder_that_was_copied_from_another_boot_is_not_taken_over`. No real LXC was run, only its bind mount. The test fails on 0.3.0 and passes now, and the script and its control hold.
