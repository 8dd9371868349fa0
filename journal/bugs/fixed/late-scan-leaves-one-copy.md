# A version that a late scan finds stays on one disk

- Rank: 3
- State: fixed
- Found by: the simulator, seed 447, once other fixes had moved its course
- Test: that seed, in `Simulator.SeedsFrom401`. It has no staged test
- Cost: a change of set, which holds up that worker's saves for a moment

## How it showed

A machine came back with an old disk, some of whose blocks could not be read. Its worker's set was made again without them. They were read a second later, and had a version that the other member lacked. Fetches gave it, with one copy, for good.

## The cause

Only a writer spreads what it finds, and nothing else had the set read again.

## The fix

A machine that finds a new version after its first scan stops vouching for that set, as it does when it loses one. The change that follows copies it.
