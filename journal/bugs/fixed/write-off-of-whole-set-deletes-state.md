# Writing off a whole replica set gives a sure `empty`, and erases its copies when they return

- Rank: 1
- State: fixed
- Found by: an independent tester (a model)
- Test: `WholeSetWrittenOff`, `FromOneBackup.TheLastWriteOffOfASetNeedsTheOperatorsWord`, `test_the_last_write_off_of_a_set_needs_a_flag`
- Cost: a set's last write-off takes `--lose-state`, and so does any third one while sets are scattered by a recovery

## How it showed

After a power loss, the three machines of one set stayed down. The operator wrote off each that a fetch's error named, and was warned of nothing. The fetch then gave a sure `empty`. When the three returned, they erased their copies.

## Cause

A written-off disk counts as empty, and nothing counted how many of one set had been.

## Fix

A write-off that may take a last copy needs the operator's word. A scattered set's copies may be on any three machines, so there that is any third. One function says so, and three places use it:

- `hearsay fleet write-off` asks its agent, and refuses with the workers' names.
- An agent holds back such a write-off of a file, retires the machine all the same, and logs why. If that comes back and hands its copies on, the write-off is made.
- From level 9 the record refuses it, since two that wait at different agents may each leave a copy.

To refuse the whole file lost: write-offs pile up in it while witnesses are away, and the next edit would then be refused too.

The simulator's operator scraps a machine before it writes it off, so it always gives the word. No random run therefore meets this guard.
