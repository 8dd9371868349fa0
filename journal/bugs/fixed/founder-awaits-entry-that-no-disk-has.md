# A lone witness waits for good for an entry that its second machine had only in memory

- Rank: 2
- State: fixed
- Found by: the simulator, seed 52058
- Promises: R22
- Test: `OutgrownBackup.AwaitsNoEntryThatTheSecondMachineHadOnlyInMemory`
- Cost: one flag on the wire

## How it showed, and its cause

A fleet of one added m1, whose disk was full. m1's agent restarted, and m0 got an old disk. m0 takes an era only once it has the entry that m1 greets it with, and m1 greets with the furthest that its run folder remembers. No disk had that, and m1 forgets it only once m0 answers.

## Fix

A machine with an era also vouches for the record that it really has, if its own file shows no growth beyond that. It would conclude the same after a boot. The test and the seed failed without the fix, and pass with it.
