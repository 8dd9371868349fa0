# After several machines boot, `freshest` stays in doubt for good

- Rank: 2
- State: fixed
- Found by: an independent tester (a model)
- Promises: none
- Test: `Canvassing.HoldersThatDoNotStartAfterTheirMachinesBootLeaveNoDoubt`
- Cost: none

A machine that has booted knows of no incarnation of a holder whose own machine has booted too. It took that one's old claim for one that had overtaken the word of its start. An incarnation below its machine's epoch now counts as ended, and a client waits only until that machine has reported on the worker.
