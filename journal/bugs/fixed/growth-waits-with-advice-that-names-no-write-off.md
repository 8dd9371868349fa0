# A fleet that has just shrunk from three machines to two adds none while the third is gone, and its log names the wrong command

- Rank: 3
- State: fixed
- Found by: the simulator, with `--seed 640021005` on a1340f76
- Promises: an error names its cure
- Test: none of its own. Seeds 16, 701 and 774 of the simulator reached it, and failed `no progress`
- Cost: none

## How it shows

Of three machines, m1 is retired. It loses its seat at 4.29 s, and is scrapped at 4.48 s, before that is safe and before it has yielded the seat. A file then adds two machines. They are never added, and the run fails 5 s after the heal. No loss or wrong answer was reported.

## Cause

From the trace, and by reading. **The wait is meant.** A machine that has lost one of three seats `may_claim_seat` until it says that it has synced that entry, or is written off. The fleet must not grow meanwhile, and `Petitions::refuse_what_would_stick` says so.

`Steward::explain_delay` logs that reason, and then adds the advice for witnesses that are out of reach: "retire and write off any that is gone, or if half are, run hearsay fleet recover". So the only command that the line names is the one that is not needed. The simulated operator follows only advice that has `hearsay fleet write-off`, and no other line gave any, so it never writes m1 off.

The seed passes on 3cb2bf44, where it gives another run. That commit has the same rule, the same line and the same operator, so the gap is probably as old.

## Fix

The refusal names `hearsay fleet write-off` and the machine, is logged at once, and has no advice to recover. The simulated operator follows it if the fleet is still stuck 5 s after the heal, as it does for a witness that went too early.
