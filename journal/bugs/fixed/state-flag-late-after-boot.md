# While an agent catches up, a reliable `silent` by state leaves out its unheard workers

- Rank: 3
- State: fixed
- Found by: the simulator
- Promises: L3, K2
- Test: `Grounds.AnUnheardWorkerStaysListedWhileItsRebootedMachineCatchesUp`, `Grounds.AnUnheardWorkerStaysListedWhileItsAgentCatchesUpAfterAPause`
- Cost: a byte in each bulletin while a new boot catches up, and 512 bytes of shared memory

## How it showed

`missed state flag`, 1.3 s after the machine started, in one seed of 26,000 (90012058 on 800e4bc).

## Cause

A new boot cannot say when its workers were last heard until the others' claims have come. It said "perhaps just now", which an asker cannot tell from a message in flight. So a worker that had been listed all through an outage left the list when its machine came back.

The first guess was that this took the seed's pages of 32 bytes. Those only made it last long enough for the check. It happened after every boot, for as long as the catching up took.
And the condition was "the first agent of this boot is catching up", so it also happened after each pause of that agent.

## Fix

An agent that abstains says so. The asker treats that like a machine that is not heard: after a second without a verdict, a worker whose `unheard_for` has reached the threshold is listed, as `machine_unheard`. Only the first catching up of a boot abstains.

Making the answer unreliable instead was rejected: one machine in a reboot loop would spoil the check for the whole fleet.

The simulator allows a lull for word of the last acceptance, and does not ask while a worker is not open, so it saw only the longest cases.
