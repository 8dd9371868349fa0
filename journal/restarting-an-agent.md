# What a restart of an agent costs

On 125 real machines of 64 workers, each batch of an upgrade raised p99 to 1,200 and 800 ms for two seconds. We found two causes.

**Its sessions were paced.** All of them resume at once, and share an allowance that starts at 2.5 MB a second, about a third of the live load. So the backlog grew for most of a second. An agent that starts within 1.5 s of its predecessor's last beat is no longer paced.

| `fleet_waits machines=125 zones=3 slowness=100 rate=2000 weight=8 faulty=0 calm:1 upgrade:2` | p99 of that second, ms | Longest wait |
|---|---|---|
| Calm | 11 | 78 |
| Paced | 234 | 747 |
| Not paced | 36 | 325 |

One run each. The claims of holders were also redesigned between the two. A simulated agent is away for only 30 ms.

**Its process is slow to end and to start.** At 8,000 ids, with 450 MB of shared memory in use, one profile showed 70 ms of CPU to unmap that and 260 ms to start. Of those, 100 went on allocating what was allocated already, most of it twice. It is now done once.

The rest remains. With a tenth of the agents in a batch, a gap above 250 ms sets the p99 of its 5 s. To get well under that, the successor would have to prepare while its predecessor still serves.
