# Four loops that kept a slow agent slow

On 499 real machines, one with 0.9 core accepted 50 to 5,400 messages a second for 14 s, and later 38,000 with the same CPU. [Where the time goes](where-the-time-goes.md) has the runs. Profiles on one host showed work that grew with the backlog, and so fed it. These four changes need no new mechanism and no change on the wire.

| Change | The loop |
|---|---|
| A fill costs what leaves | Once a turn had no time for more, each fill still visited every ready channel: 43% of a starved agent's samples. Turns stayed long, so their limit never eased |
| Up to 192 spare bases | 64 bases last about 2 s. A lane learns that it is slower only afterwards, and each run that has outlived its base comes twice. Writers still count on 64. The spare ones come out of memory that the plan has left over, so no least bound rises |
| No question about what only waits | A channel's silence counted from when it opened. It now counts from departure, and is allowed three times the lane's lag, up to 4 s. Questions never stop, since they mend lost statuses |
| A mute machine keeps its backoff | Every search of routes ended every backoff, and in a large fleet there is always one. Only that machine's own new route now does. One that heals while its route stands can wait 800 ms longer |

## Each alone

24 real agents with 1,536 workers run on eight cores of a busy host. One has 8% of two cores for 10 s and is offered 40,000 messages a second, and then has 30% and is offered 16,000. Builds are untrained, and ran in turn with the workers of 3cb2bf44.

| Agent | Thousands a second while starved | Usable polls, % | Bases missed a second | Recovery, s |
|---|---|---|---|---|
| 3cb2bf44 | 2.9 | 56 | 1,087 | over 12 |
| The fill | 8.6, 1.9 | 100, 76 | 2,210, 1,851 | 3, 4.5 |
| Spare bases | 2.3, 1.6 | 68, 14 | 1,401, 551 | 10, over 12 |
| Fewer questions | 7.6, 2.3 | 99, 62 | 2,449, 1,026 | 3.5, 10 |
| All four | 4.0, 4.3 | 98, 98 | 1,951, 2,448 | 4.5, 3 |

One build varies fourfold, so only recovery can be judged: **with the fill it always came within 4.5 s.** No message failed in any run.

**Spare bases gain nothing here.** The likely reason is that an agent with long turns reads its links late, so its neighbours skip bases, and no store helps with one that never came. They are kept for the case that real machines showed, a queue before a receiver whose turns are short. In the simulator, a stall that cost 1,087 missed bases costs none.

The backoff was measured in the simulator only. Beside a machine that restarts five times a second, an agent sent 21 segments again in 4 s, for 115 before.
