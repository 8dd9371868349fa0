# Starts, outages and growth of the grid

Simulated figures are from `fleet_waits machines=125 zones=3 rate=1000 weight=16 slowness=100`, one seed. The others are from `hearsay-lone-agent`, one run each. None is from real machines.

## What a start sends

Every new link carried every link state and every floor, each way. A changed state took every link, and one raised floor sent the whole table on each.

| KB out at one start | 1,000 machines, before | After | 5,000, before | After |
|---|---|---|---|---|
| Link states | 1,238 | 91 | 7,287 | 728 |
| Floors | 697 | 0.2 | 5,482 | 0.3 |

The old link states varied with who spoke first: one run sent 2 KB. What is left is tags. The rolls that a new relay passes on, 290 and 1,940 KB, are now most of a start.

| Option | Why not |
|---|---|
| Link states as masks of the links that are down | Each would depend on the entry of the record, and still take every link |
| Only offers | A round trip more at each hop, just when routes are wrong |
| **Push along falling dimensions, and offer elsewhere** | Chosen. Rolls have the same offers. With 60% lost, the first second's p99 went from 88 to 91 ms with this and the zones' cost |
| Floors compared by digest | When a scattered third returns, every block differs |
| **No floor that a link state implies, and only changes** | Chosen. A machine that boots is told only its own floor, and gathers the rest once it has to vote |

## Many machines lost at once

[Telling the fleet of late links](repairing-routes.md) had been rejected, since every short stall would flood. But seven steps aside do not get round 60% of the machines, so segments waited until links were down. Now a machine raises the cost of its overdue links when a sixth of them, and at least two, are so. One stalled neighbour still floods nothing.

| Overdue for | First second with 60% lost: p95, p99, most, in ms |
|---|---|
| Never | 165, 411, 551 |
| **60 ms** | 26, 88, 224 |
| 25 ms | 24, 68, 172 |

Real hosts stall for 30 to 100 ms, so 25 was not taken. Calm, the p99 is 11, and 21 once routes have settled round the holes. The loss of a whole zone gives 12 either way.

As the 60% return, the p99 is 48 and then 41 ms for two seconds. We had guessed at link states. But the slow messages are mostly for the busiest receivers, which take their backlogs then. That is not mended.

## Zones

A link between zones cost 4, and a relay that is catching up 6 more, so ways left a zone to avoid one. A step aside could also go to a third zone. Such a link now costs 33, and only a link that has been silent for 300 ms is worth a third zone.

Among 1,000 machines with restarts, a message that leaves its zone takes 223 to 231 bytes beyond its payload, in three runs, and 265 to 286 among 5,000. That is 1.5 times the instrument's `leaving_zone_per_message`, less the payload. Its difference is 94 or 144 of them.

## Growth

On 125 real machines, replacing a tenth gave several seconds with a p99 of over a second, and about 1,200 more links opened than restarts and new machines explain. The first new machine overflowed its zone's layer, so the grid was laid out anew.

| Option | Why not |
|---|---|
| One order of places for every size | 42 machines of a zone would leave 8 holes in 50 |
| Places in the fleet record | More state, for what a rule can give |
| **A box that fits the fleet file, and a slab more whenever it is full** | Chosen |

Once a quarter have left, the last machines fill the holes, where all used to shift. A change of the number of dimensions, or a longer fleet file, can still move every machine, which [now goes in steps](reshaping.md). The gain in waits is not measured.
