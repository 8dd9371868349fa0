# Reliable only on evidence

## The problem

Independent testers (models) showed twelve ways to get a wrong answer that was called reliable, most with one ordinary fault: an asker or a relay short of CPU, lost packets, or a cut that had just ended. On 500 real machines, both recorded runs had listed running workers.

Each had a fixed time that stood in for evidence. An agent called itself reliable if most machines had been heard in 700 ms, and a worker was listed 850 ms after its machine's last beat. Whatever delayed one machine's word by the difference, anywhere on its way, convicted that machine.

## The rule

**Silence counts only up to a machine's last word. Past that, only its neighbours can speak for it. A proof must be later than what it rules out.**

1. **Testimony.** A roll names the neighbours whose newest beat is overdue by 475 ms and a round trip, while its agent was listening. Beats vouch for rolls, so each beat renews that, and none can hide a retraction.
2. **Fitness.** An agent that is starved, or has stalled in the last 2 s, says so. It counts only for a machine that has no fit judge, or to second a lone accuser.
3. **Gone.** A late machine's judges are those in its own last link state. It is gone if most of those that are not gone miss it, or all are gone. So a lost zone is proven from its border. The gone do not count towards a majority.
4. **Evidence** reaches to the oldest last word of any machine that is not gone. The view has this one time.
5. **At the question,** each entry of `silent` must be borne out by its own agent's report, or the evidence must have passed that report. So must each worker that `freshest` leaves out. `freshest` and `coverage` also need the evidence to be recent enough for a lively worker. `known_by` needs none, since it has an age.

One timer is left, at the neighbours, since nothing can prove a death. The wait after an agent's own gap now ends on the same evidence, which deleted `routes_settle`, `prompt_news` and two special cases. The 700 ms remain only for the doubt `minority`, which convicts nobody.

## Options

| Option | Verdict |
|---|---|
| Longer timeouts on a slow asker, as in Lifeguard | Errors get rarer and flags later. It misses a healthy asker behind slow relays |
| Ask others before accusing, as in SWIM | It costs round trips after the suspicion, for each asker, and a lost answer counts as guilt |
| Agree on the cut, as in Rapid | Answers must work with no witnesses. We took its several observers, and its zone of doubt |
| A bit for each machine in the view | One time does as well: an entry is in doubt just if the evidence has not passed its report |
| Testimony in link states | A starved agent lists a dead link for seconds, and a beat does not renew them |

## What a first build got wrong

| It had | Which showed as | Now |
|---|---|---|
| A machine was gone only while its judges said so | 94.7% of polls were usable among 500, with a tenth in stalls of 0.3 to 0.9 s. By reading: neighbours hear a return first, so their retractions overtook the machine's own roll, and for that moment its old word spoilt every answer | What most of all its neighbours said stays true of its own moment, and the evidence reaches that far |
| Any doubt spoilt every answer | The same. These two were changed together, so which did more was not measured | `silent` is in doubt only for an entry that it has |
| Unfit judges never counted | By reading: a fleet in which all keep stalling could never see a loss | They decide if there are no others |
| Testimony of any age | By reading: a judge's old roll could convict a machine that had been heard since | It must be 200 ms later than that machine's last word |
| A machine with no link state here was gone at once | By reading: a new agent could list it | Not while a machine that is heard has a link to it, or before a new agent has listened for it |
| Likewise one whose judges all run 0b717b7d | By reading: it left the majority after 200 ms | After 475 ms. That release's faults remain for such a machine |
| A machine testified only of those that listed it | Seed 7600140: one that listed a dead machine one way kept it in doubt | It also speaks of those that it lists |
| One transit stood for a round trip | A way that has grown longer has a transit of half of one, and `AFarMachineIsNotMissedWithinARoundTrip` failed with 2 of 16 timings | The link's own round trip, between one transit and two. Two alone proved a far loss too late for `SlowLink` |
| Workers in doubt were judged again only at a tick | Seed 270: a roll made an answer reliable, and the watch was told up to 25 ms later | They are judged as their machine's word is read |
| Two bytes in every roll | | A flag in the head says that a roll testifies, so a calm fleet sends no more than before |

Workers of 0b717b7d get the doubt through `Pulse::has_later_doubt`, for all their answers at once.

## Results

In the simulator, one run each on an idle fleet, of which one machine in 25 then loses power. Usable is for healthy askers.

| Machines | Fault | Usable | Healthy listed reliably | All dead listed |
|---|---|---|---|---|
| 500 | A tenth stall half of the time, 0.3 to 0.9 s at once | 100% | 0 | 0.96 s |
| 50 | The same | 100% | 0 | 0.96 s |
| 50 | The same, 10 to 300 ms at once | 100% | 0 | 0.96 s |
| 50 | A third run 10 ms in 900 | 98.7% | 0 | 0.96 s |
| 50 | That, at 0b717b7d | 100% | 1,150 | 0.91 s |

On real processes, 30 machines on one busy host carried 12,000 messages a second, with three agents stopped for half of the time, 10 to 900 ms at once. In one run of 38 s, four healthy askers were reliable throughout and never wrong, and listed five deaths in 0.81 to 1.00 s. With two thirds of the agents on 0b717b7d that was 99.99%, and 0.85 to 0.98 s.
An asker that lost 35% of its packets was reliable 98.8% of the time, and never wrong.

## Costs

- A loss costs a roll from each of the machine's neighbours, about 21 among 500, and so does a return.
- A pass over the machines at each tick.
- An asker in trouble pays in doubts.
- A loss takes about 0.7 s to prove, at any threshold.

## Why the simulator missed it

`false flag` excused every listing for 5 s after any agent was starved, any link slow, or the asker cut off. That is just when these happen. `no evidence` now asks only whether the listed machine was promptly joined to most, at each step of the asker's agent and at 500 ms too. `wrong holder` does the same. The faults `throttle_third` and `lose_packets` are new.

## A test that the first build failed

`Distance.AnAnswerAdmitsTheLagOfAFarMachineThatItDoesNotName` was not the rule's doing. Over a way of 2.3 s the subject's ceiling arrives 5 to 13 s old, and past 12.5 s it proves nothing, so the answer is rightly `awaited`. The evidence was then 0.17 s old. At 0b717b7d it fails so with 3 of 40 values of `HEARSAY_RIG_SEED`, and any change to the wire draws again.
