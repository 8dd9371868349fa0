# Standbys take over on empty state folders, and saved state is then surely denied

- Rank: 1
- State: open
- Found by: an independent tester (a model)
- Test: none yet
- Cost: none

## How it shows

Promise (V9, R4, S1; running.md "Upgrade", operations.md "Changing the fleet"): a standby prepares or says why it could not start, and a
file that changes `state_dir` is refused until the machine has been stopped and its run folder removed. An upgrade keeps saved state.

Steps, with no fault: seven machines, with the default `state_dir`, which is beside the fleet file. The new release is unpacked in a folder
of its own, with an unchanged copy of the fleet file and the key. Each agent in turn is handed over to a standby that is started there,
1.5 s apart, as the manual has it. Each prints `standing by` and `serving`, and warns of nothing. But each has begun on an empty state
folder. Afterwards `log read` says for sure that w0 has no saved state, and `snapshot` exits with 0 without it. The old folders still have it.

## Cause

Cause (read): check_host (src/agent/standby.cpp) makes the state folder that its file names, and nothing compares that with the running
agent's, whose lock it could see. The running agent refuses the same change (check_same_setup).

CONTROL=1: the standbys get the file in place. GATE=1: the operator also waits for `--safe-to-stop` before each, which the manual omits.
