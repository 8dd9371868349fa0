# `--safe-to-stop` said yes while a retirement waited

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), whose part was leads from reading
- Promises: R19, R23
- Test: `test_a_machine_is_not_safe_to_stop_while_its_retirement_waits`
- Cost: one more round trip to the witnesses

## How it showed

With slow disks, the first question after `fleet retire machine` got a yes, though the machine had its seat and copies.

## Cause

The obstacle for that case asked the agent's names, where it had once asked the file.

## Fix

It asks the file and any order to leave. [Names are confirmed](../../rules/names-are-confirmed.md) before a yes, so a retirement that is decided counts wherever it was made.

One that still waits in another host's file cannot be seen. There the edit says that it is not in force, and the yes says that the machine is not retired and must keep its disk.
