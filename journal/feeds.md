# One feed for each origin and topic

[One way to repair](one-repair.md) gave claims, keepers and rows one ask, but each still tracked versions in its own way, and health reports had none.
Two faults came of that. With six machines on 2 Mbit/s links that their messages overfilled, reliable answers named keepers that had let go up to
24 s before. And a crash during the downtime of the dashboard's agent never reached its history.

## Why keepers were 24 s stale

| Cause | Now |
|---|---|
| A keeper's claim can fall, so pieces were taken only in order. One lost bulletin stopped all later claims until the repair came | A piece past a gap is used at once. It is kept too, and used again after the repair, which may be older |
| Repairs were written after messages, which take all the room of an overloaded session | Requests go first |
| Nothing said how old a machine's claims were | Each piece says up to when its origin has told everything, and the view has that time for each machine |

The first two alone left 1,289 of 134,777 answers with a claim over 3 s stale, the oldest by 11.9 s: a repair still waits in the queue of its
session. With the third, no claim that was not marked `behind` was more than 1.0 s stale, in 146,303 answers. But 64% were marked, since every link of that fleet was
overfilled. One run each.

| Option for saying so | Finding |
|---|---|
| The whole answer is not reliable while any feed is behind | Not built. Among 500 machines one is always late |
| Leave such keepers out | Not built. A stale claim is still the best lead after a death, and "none is known" would be untrue |
| **Mark each entry, and count the machines that are behind** | Chosen. The count covers the claims that have not come at all |

The simulator checks each keeper's `feed_age` against the truth under every fault. That found one error at once: news was dated when the agent noticed it, and a
new agent notices holds that are seconds old.

## What is a feed, and what is not

| Topic | Key | Why |
|---|---|---|
| Holders | A subject | A feed whose entries only rise, so it keeps no pieces |
| Keepers | A keeper and a subject | A feed |
| Health | A worker | A feed. Its last report stands for as long as the agent runs |
| Signs of life | | Not one. Each bulletin has them whole, and an old one is of no use |
| Rows | | Not one, but they share the tree and the ask. A row is a difference from the last on its link, so a relay must write it anew, and a machine with no room for one row must not have to fetch the others |

Repairs come in pages, in the order of change, and leave out a key that a later page will have. Our first version joined a page to the pieces that had come
meanwhile as soon as their versions met. But a piece of holders has only the new claim and not all that stands under its key, so a rebooted
machine lost an earlier incarnation's last reader, in one seed of 300. Only the last page makes that feed whole now.
A piece of keepers does have all that stands under its key, and there the pages must be joined to the pieces: a log that grows as fast as its pages come has no last page.

## One table of requests

Repairs, fetches, copies and asks about channels each had a queue for each machine, a timeout and a way to handle a reset. A session loses
nothing until it starts again, so all that a request needs is a key, a deadline and to be written again after a reset. The table holds no bytes: a
request is written from the present state when its session has room, so a stale one costs nothing, and an answer that is owed is a request too.

## Skipping what is not known

Two of three upgrades stopped the whole fleet, since an unknown record closed its link. Giving each field a tag would let anything be added anywhere, but by
estimate doubles a claim's bytes. So only records and sections have a type and a length, and [the rule](../docs/internals/formats/wire.md#what-a-later-version-may-add) says where a later
version may add. A missing section of a feed means that it is empty, which is also what an agent that does not know the topic has to say.

## A bulletin from before the restart

One seed in 1,000 named a keeper 34 ms after it had let go, by its `feed_age`. Our first guess was that a bulletin vouched for the present, though holds had last been polled a turn earlier.
That was so, and is mended, but the seed failed just the same. The trace showed the asker's agent restarting. Its tables and their times live in shared memory, and its versions do not. A neighbour
greets a new subscriber with the last bulletin that it kept, which can be older than the tables. Now a first bulletin that is older than the time shown counts as missed.

Of 700 fresh seeds after that, one failed, with `short age` (8438). The answer was right: a version was saved in the very turn that granted its worker's successor, and the checker looks only between turns.
The checker still has that blind spot.

## Recaps

After a split of a grid with links of 9 ms, a keeper could be `behind` for 0.1 s though its machine was heard. Bulletins are asked of every neighbour once they are overdue, so they came again within 0.4 s.
But the repair of the gap went in a session, whose segments looped for 0.6 s or more while link states spread.

| Option | Finding |
|---|---|
| Ask again sooner | Not built. In both traces the segments were resent, and looped too |
| Ask in a bulletin | Not built. It takes a round trip more, and after a large cut every machine would tell all others what it lacks |
| Relays replay the bulletins that a new subscriber missed | Not built. Each would keep a second of every origin's |
| **A machine that has just missed others' bulletins repeats its own last second of keepers' changes** | Chosen. The first such bulletin that gets through makes the feed whole, and the format is unchanged |

A round of recaps may take 64 KB in the whole fleet, and one that exceeds its machine's share is left out. A starved machine makes none. In 120 seeds of 38 machines with links of up to 10 ms and nothing but splits, bulletins took 2.7% more bytes.
Those seeds do not show the gain: with or without recaps, no keeper in view was 0.6 s behind. A test of one short cut does.

## Built and left out

Sending keepers' claims only in regular bulletins, with a shorter roll, cut bulletins from 799 to 397 KB a second with holds in the simulator. It came too late to be checked on real machines, and is not merged.
