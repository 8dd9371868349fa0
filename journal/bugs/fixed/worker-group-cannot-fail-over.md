# A fleet file's worker that runs as `worker_group` can no longer fail over from a dead machine

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), whose part was saved state. The script needs common.sh
- Promises: R5, R7
- Test: `Applications.WithoutAWarrantAFilesWorkerFailsOverButCannotThenBeRetired`
- Cost: a member of `worker_group` cannot retire a fleet file's worker that has moved

## How it showed, and its cause

**Part** Saved state (the registrar). A REGRESSION, evidently meant: 0127566e passes.

**Takes** An ordinary fault: a machine dies, in a fleet with `worker_group`.

**Promise** R5, R7. docs/running.md:129: "One that opens with `join` and `take_over` moves itself". The table in docs/reference/joining.md has no such refusal.

**Seen** `open` fails with `io`: "only the agent's user and root may move a fleet file's worker from another machine". 2 of 2, and 0 of 1 on 0127566e. It opens as the agent's user.

**Cause** (read) `Registrar::move` asks for a warrant for every file's worker, whatever has become of its machine.

**The finder's idea for a fix** If that is the price of worker-group-deletes-remote-state, put it in joining.md, running.md, configuration.md and the upgrade steps. Else waive it once the old machine is retired or written off.

## Fix

The warrant that [closed a hole](worker-group-deletes-remote-state.md) is now asked for only if the worker's machine is heard. In return, retiring a file's worker that has moved takes one, so a member still cannot retire another machine's worker.

A member can again take over a file's worker while its machine is only cut off, and then publish as that worker. That is what `take_over` means, and the manual says so.

The finder's idea, to waive the warrant once the machine is retired, would not help: a file's machine is retired only after its workers have been moved.
