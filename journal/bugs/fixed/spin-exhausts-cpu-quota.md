# A worker or an agent spins until its CPU quota runs out

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), loading 3cb2bf44
- Test: `Quotas.*` and `Spinning.*` in tests/runtime/spinning_test.cpp
- Cost: under a quota, two workers that answer each other at once get the round trip of sleeping threads

## How it showed

With half a core, a server in `receive` had a p99 of 47 ms at 6,000 requests a second, though its work needed a fifth of the limit.

## Fix

Nothing spins under a quota that is less than the cores that it may run on. A worker looks once a second, and only while it would spin. An agent goes by its samples, which now follow it into another group.
Afterwards the same server was throttled in none of 20 periods, and used 0.12 cores.

| Option | Verdict |
|---|---|
| Spin within a share of the quota | A quota covers the whole group and its descendants, whose other threads' needs are not known |
| Stop after the group has been throttled | Each probe costs a stall of tens of milliseconds, to save tens of microseconds |
| Stop after any long stall | A hypervisor's stalls would stop it too |

The kernel's `sched-bwc` and `cgroup-v2` pages were read for the files' formats, and for the rule that a parent's quota throttles its children. The tests mount both versions' files. Only version 1 was tried on a real kernel.
A quota above the root of a control group namespace cannot be seen, and so does not stop the spin.
