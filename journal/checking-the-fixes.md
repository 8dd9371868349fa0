# Checking the fixes after 0127566e

## What they began from

Some work on top of 0127566e had never passed CI. Its fixes, tests and manual were kept, as 124ef0a4. Python's `Agent.join` and [the earlier ration of wake-ups](rationing-sooner.md) were left out, as a feature and as speed work.
[Late stays](late-stays.md), [catching up](falling-behind.md) and [the memory plan](fitting-forty-thousand.md) stayed, since each also fixes a bug.

Keeping it had a price that we did not foresee. It had [changed the record without raising its format](bugs/fixed/upgrade-discards-record.md), and its fix for a lone founder makes [small fleets wait](bugs/shrunk-fleet-stays-down-after-power-loss.md).

## What the testers ran

Independent testers (models) tried first that commit, and then each part's fixes. Every tester of a part's first fixes found bugs that those had brought, which the project's own tests had missed. The kits' random faults found almost none of them.

| Run | 0127566e | With the first fixes |
|---|---|---|
| Saved state under churn and bad disks, three seeds: saves; sure and unsure fetches | 104,466; 229,933 and 9,091 | 101,923; 236,557 and 1,201 |
| The same under power losses | 88,623; 121,618 and 7,932 | 94,613; 139,975 and 103 |
| Reliable `freshest` and `silent` among 300 ids under faults, one run | 90.8% and 90.0% | 90.4% and 89.5% |
| The same under joins and swaps | 95.3% and 93.5% | 94.8% and 93.3% |

On nearly the last code, a record of 771,514 messages and 28,539 requests under faults broke none of 127 rules, and 27,562 saves and 40,106 fetches showed no loss. The last fixes of answers, joins and quorums were tried mostly by such records, and not by reading.

## What the fixes cost in speed

`hearsay bench --workers 32 --machines 8 --whole-job --seconds 8 --brief` ran on 32 idle cores, in untrained builds, three times each in turn. Memory, requests and large fleets were not measured.

| | 0127566e | 997101c2 |
|---|---|---|
| p99, ms | 0.667, 0.636, 0.691 | 0.656, 0.678, 0.688 |
| Worst wait, ms | 4.33, 4.13, 4.59 | 3.93, 6.55, 5.90 |
| CPU, µs a message | 112, 111, 113 | 112, 112, 112 |
| p99 of a save, ms | 2.75, 2.56, 2.23 | 3.02, 2.56, 2.49 |

The same comparison with a later commit gave these ranges of three runs. No message failed or was lost.

| | 0127566e | b3224c55 |
|---|---|---|
| p50, ms | 0.268 to 0.275 | 0.276 to 0.323 |
| p99, ms | 0.64 to 0.69 | 0.67 to 0.84 |
| The agents' CPU, µs a message | 68.6 to 69.5 | 70.7 to 72.1 |
| Longest snapshot, ms | 1.35 to 1.72 | 2.41 to 2.80 |

## The scripts of earlier releases' bugs

All 162 scripts of bugs that 0.3 and 0.4 had hold: 153 on ed01f921, and on d9313963 the nine that need other programs. So do 46 of the 47 older cases that take an install.

The other runs 32 agents on a fifth of a core, and fails if a reliable `silent` about state lists a worker that was read in the last 0.3 s. It failed in about one run of ten, and 0127566e has failed it too. Few answers are reliable there at all. With the causes printed, three more runs failed: `machine_unheard`, which is documented for a starved machine, and twice the verdict of the worker's own agent. For the one of those that we could check, the worker had just been unheard for over 0.8 s. So the case seems to ask more than the manual, but that is not shown for every failure.

## The last check of every promise

An independent tester (a model) repeated the check on 5c877558, a few small fixes before the end, and found nothing. Its records had 5.2 million messages, 128,103 saves and 150,955 fetches under over 1,000 faults, seven recoveries, and three upgrades from each release with saved state and backups. The checkers caught 24 of 24 planted errors, one of them in only two records of four. An earlier tester, with fewer of those loads, counted 78 of 275 promises as checked in some clause, and 180 as not at all.
