# In one founding of 1,024, a file from before the loss of every disk still retires a joined worker or machine of the same name

- Rank: 1
- State: fixed
- Found by: reading the fix of [old-file-retires-namesake-after-refounding](old-file-retires-namesake-after-refounding.md)
- Promises: R1
- Test: `test_a_file_from_before_the_fleet_was_founded_again_retires_no_namesake`, and the same for a machine, which now give both foundings the same `edits`
- Cost: a joiner's line has the key `lineage`, which 3cb2bf44 refuses, and its `fleet` commands leave out. One that joins at level 7 has none

## How it showed

It takes the loss of every disk, a joiner with the name and id of one that an old file retires, and that file put back. The worker's state is then deleted, or [the machine](old-file-writes-off-namesake-machine.md) is written off. The tests stage the one chance in 1,024 by copying the new joiner's `edits` into the old file.

## Cause

Only `edits` told such lines apart, and their 31 bits leave room for 1,024 foundings. A founding has no memory of the last, so it draws its number at random.

## Fix

From level 8, at which every founding now begins, a joiner also has 32 more bits of its lineage's random number. Two foundings agree in all 42 once in 4 trillion. The bits fit into padding of the entries and spare bits of the name table, so no memory plan changes.

A machine that gets a reused id inherits its `edits`. So after a recovery it could pass for a lost namesake every time. That was read, not seen, and it does not inherit `lineage`.

The record's file has format 3 from level 8. An agent of 3cb2bf44 would otherwise take the new field for damage, and replace the file.

Wider `edits` lost: they make every entry 8 bytes larger, and `edits` also order a machine's addresses, where a random number does harm.
