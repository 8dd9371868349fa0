# A disk keeps its past until the record has absorbed it

## The problem

A recovery starts from the latest record in reach. Machines that returned with a later one worked out the difference once, proposed it from memory, and forgot it. Once they were admitted, copies that no worker claimed were deleted. Testers lost saved state that way in six ways, with no disk lost.

## The rule

- The superseded record, with any entry that the disk has accepted, is written beside the new one. The difference is worked out again after each outcome, restart and boot, until none is left.
- Only then does the machine propose `Settle`. Until all have, new names get scattered sets. What can never be made is logged, and not awaited.
- A worker is its stored owner, and a machine its name. A displaced worker gets a column that neither record has used, since its stamps would be bygone in a reused one.
- Of two workers with one name, the present one gives way if the lost history had retired it, or if it has never had a named set. Otherwise it stays, as does any of a file.

## Options that lost

| Option | Why |
|---|---|
| Hold back the admission, with no new change | A leader admits its voters at once, and readings count machines that are not admitted |
| Pool the copies of two namesakes | It can revive deleted state, or bury new saves |
| Let the stand-in take over the lost worker's owner | Its column may begin above the saved stamps |
| Keep only the difference | It depends on which snapshot came first, and later rounds need the old record as evidence of retirements |

Retirements that a recovery lacked are not made again, unless the name or the id is needed.

## Why the simulator missed it

Its operator recovers once, on the machine that is furthest ahead, so nothing was ever lost. tests/record/stale_recoveries_test.cpp recovers from records that are behind, with joins, moves and crashes during the return. It found [three more](../bugs/fixed/recovery-confuses-namesakes.md). It runs the keepers alone, so it follows owners and moves, not bytes.
