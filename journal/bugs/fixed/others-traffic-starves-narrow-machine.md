# Bases cut for other machines' traffic fill a link of 1 Mbit/s, so almost no message to or from its machine moves

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), links and large fleets
- Promises: I4
- Test: `NarrowMachine.IsNotStarvedByTheBasesOfOthersTraffic` in tests/sim/narrow_machine_test.cpp
- Cost: where all ways to a machine are choked, and lead through relays, its messages are often sent twice and are not `exact`

## How it showed

In a fleet of 16 machines and 401 workers, one had 1 Mbit/s. In 30 s, 5 of its 268 messages were delivered.

## Cause

Every base goes on every link, ahead of segments and outside the window. So that machine sent and got each base 15 times, which was more than its link could carry.

## Fix

A link whose round trip has grown by 0.3 s, while bases are over a quarter of its bytes, passes on only one base in 4 s, for the next 30. A machine still sends every base that it cuts itself. The script's worker then caught up, with 379 delivered in 30 s.

Offering bases by name would add a round trip before each can be used, and was not tried. At 500 kbit/s the simulated machine still starves, as the tester's did with no bases at all: the other traffic of 15 links does not back off. That is not mended.

On the merged code the script held twice, but failed once on a host with a load of about 80, with 16 delivered. Whether that was the load is not shown.
