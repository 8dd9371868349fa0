# After a recovery, a spent `retired = true` line retires a later worker of that name, and deletes its saved state

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), whose part was the operator's tools
- Promises: S1
- Test: `LostRetirement.InAFileSparesANamesakeThatItsOwnLineRetires`
- Cost: a line that is written by hand for a worker that joined after a recovery needs its `edits`, as `fleet show` prints them

## How it showed

`fleet retire worker` retired a joined worker, a recovery lost it, and a namesake got the same id. At the next restart of the agent with that file, the namesake was retired: 3 of 3.

## Cause

A line names a joined worker by name, id and reuses. After a recovery those can all repeat, and only the record's `owner` tells the two apart.

## Fix

A worker that joins after a recovery begins its `edits` at a multiple of a million that stands for the lineage. Every line about it carries that, and a line with another multiple is about another worker. Sixteen recoveries in a row all differ, and two rival ones do with odds of 127 in 128.

A new key for the owner would be exact, but earlier releases refuse a file with a key that they do not know. Workers that joined after a recovery under the preview have no such mark, and nor have lines of joined machines.
