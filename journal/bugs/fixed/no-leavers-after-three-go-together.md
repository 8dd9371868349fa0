# Once three machines have gone together, two more that stop in turn cannot catch up

- Rank: 2
- State: fixed
- Found by: the model that wrote [the rule for leavers](../../rules/leavers-hold-nothing-alone.md)
- Promises: S27
- Test: `Leaving.TwoThatStopInTurnAfterThreeHaveGoneTogetherCatchUpInAnyOrder`
- Cost: none

## How it showed

On the simulator's rig, three of twelve machines lost power together. Two more were stopped in turn, each on a yes. The first of those came back, and never caught up. Nor did either once both were back. Nothing is lost or answered wrongly: their workers' state is `out_of_reach` until enough of the three return.

## Cause

The three may have all the copies of some version, so they are not all leavers, and the set then proves nothing. That leaves pledges alone. The first machine's pledge does not name the second, and the second's needs the word of the first, which has lost it.

## Fix

None was built. The pledges do hold a proof, since a machine needs only its own copies back.

| Option | Why not |
|---|---|
| Keep a second set: those away, of which no version has all its copies unless all three are among the first to go | It changes each of the four cases in the rule's argument, and a mistake there gives a false `empty`. There was no time to have it read and tested |
| Say no to a stop while a machine is away that pledged and could not join | Every running machine pledges, so one crash after the loss of a zone would forbid all further stops |

Pledges and leavers went with [named sets](../../named-sets.md), and this with them.
