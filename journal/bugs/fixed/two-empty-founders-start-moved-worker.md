# Two founders of three that lose their disks behind a cut start a moved worker again, below its numbers

- Rank: 1
- State: fixed
- Found by: an independent tester (a model). It is what [the fix of their answers](two-lost-disks-forget-a-move.md) left
- Promises: N1
- Test: `TwoOfThree.StartNoWorkerWithEmptyDisksUntilTheyHearAThird`
- Cost: with three witnesses, two that have both booted open no worker until they hear a third machine, or that is written off. So do the first two of a new fleet, away from where `init` ran

## How it showed

A file of three had grown by joining, and a worker had moved to a joiner. Two of the three booted behind a cut, with empty disks. The worker opened on its old machine too, with a lower incarnation.

## Cause

Two of three witnesses give an era, and an era was all that a start needed.

## Fix

We had called this impossible, since the two look just like two that boot after a power loss while the third is dead. An independent reviewer (a model) pointed out that waiting is safe in both. Their answers were already unreliable in that state, and now no worker starts in it either. `open` says why.

**A wrong guess.** The reviewer's trial waited until most machines were heard. That also held up a large fleet's first machines, which need only three disks.

## What is left

A file that marks one or two witnesses still lets those start its workers after they have lost their disks, as in [a small file](../small-file-denies-saved-state.md).
