# After a power loss with one witness absent, a worker with 1,023 moves cannot restart in place

- Rank: 3
- State: open
- Found by: an independent tester (a model), whose part was the core
- Promises: R2, R6
- Test: none in the project's suite
- Cost: none

## How it showed, and its cause

**Takes** A rare combination: 1,023 moves or reuses of the column, which a new name can inherit, and a boot while the record cannot change.

**Promise** R2: "restarts in place go on". R6: `join` "opens a local one with no witness".

**Seen** Four of five machines return. w5 opens, and w0 on the same machine does not in 30 s. Control (1,022 moves): both open.

**Cause** (read) `Resident::draw_number` needs an `ExtendStay` for the new era, and once most have booted together the record needs all witnesses.

## Fix

None was tried, and the script was not run again. To try: grant a late stay its eras ahead.
