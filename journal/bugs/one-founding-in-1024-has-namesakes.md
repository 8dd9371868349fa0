# In one founding of 1,024, a file from before the loss of every disk still retires a joined worker or machine of the same name

- Rank: 1
- State: open
- Found by: reading the fix of [old-file-retires-namesake-after-refounding](old-file-retires-namesake-after-refounding.md)
- Promises: R1
- Test: `ExpectedToFail_AreToldApartInAnyTwoFoundings` in tests/fleet/change_test.cpp
- Cost: once a fleet has been founded again, install no file from before that

## How it would show

It has not been seen on the real programs. It takes the loss of every disk, a joiner with the name and id of one that an old file retires, and that file put back. The worker's state is then deleted, or [the machine](old-file-writes-off-namesake-machine.md) is written off.

## Cause

Only `edits` tell such lines apart, and their 31 bits leave room for 1,024 foundings. A founding has no memory of the last, so it draws its number at random.

## What a fix needs

None has been built. Wider `edits` would make the chance negligible. That changes the fleet file's limit, the record's encoding and the name table in shared memory, whose entries have spare bits.
