# Copies on disk

Published state lived in spare shared memory, and routine steps lost it while every check passed. A rolling reboot that obeyed `--safe-to-stop` lost 23 of 45
states, and retiring machines by the manual lost 4 of 16. A moved worker was told `empty`, and then overwrote its state. `publish` kept nothing on a full tmpfs,
and stopped working at 24 workers a machine. The causes were three: memory is neither durable nor always there, no tool knew of the copies, and "I have none" was
believed from a machine that had had no chance to get one.

Besides, every agent took in a claim for every copy: 12,000 a second with 4,000 workers publishing once a second.

Later testers broke several of the arguments below. [rules/](rules) has what replaced them, and [saved-state-limits.md](saved-state-limits.md) what is left.

## The file

| Option | Why not, or why |
|---|---|
| SQLite, LMDB or RocksDB | Not built. Their I/O cannot run in the simulator, so no seed could drop their unsynced writes. A mapped file blocks the loop on a hung disk |
| A file for each version, renamed into place | Not built. A sync for each version and one for the folder: 200 a second with 32 workers a machine, and no groups |
| A log, with compaction | Not built. Nearly every record is dead within a second, so it would be mostly compaction. Each append changes the length, which the sync must also write, and a full disk cannot compact |
| **Blocks that describe themselves, reused in place** | No index, no compaction, and a warm file never changes its length. A full disk can still replace a version where a block is free |

A block is a page, so a torn write cannot harm another version. The price is that 4 KiB of state takes two blocks. With 96 copies a second that is under 1 MB/s.

Nothing is erased: a block is free when the index does not want it. A dropped copy can so come back after a restart. It is a true version, and is dropped again.

After a failed `fsync`, Linux marks the pages clean, so a second one succeeds with nothing written. The group is therefore written again from memory, and an agent
that starts drops the file from the system's cache before it reads. Reads always do, or the scrub would check the cache and not the disk.

One group is under way at a time. A version that just misses one waits for two syncs. Since saving takes two message waits where three are allowed, that fits
wherever a sync is no slower than a message.

## Who has a copy

| Option | Why not, or why |
|---|---|
| A claim for each version, to every machine | What there was. It also lost claims from full tables, and counted too few copies |
| A claim only when a machine first keeps a worker | Not built. Cheap, but `empty` then rests on having heard every machine's whole log, which a machine that just started has not |
| Fixed places, and a majority of them | Not built. One stopped machine would hold up `wait_for_copies`, or it would have to succeed with two copies. Copies made under an older fleet file are not in those places |
| **Receipts between the keepers, and a survey when the home machine cannot answer** | A publish costs two copies and two receipts. Each keeper renews its receipts every 5 s |

A survey is one small question to every machine, whatever the number of workers that it is about, and an agent runs one at a time. Each start costs one, so a
fleet of 500 that starts at once asks 250,000 questions, 500 a machine. It waits for the slowest machine, or for a second if one has just died.

What was given up: with no claims, `newer` is known only when some machine in reach has the version and cannot supply it. In its place `out_of_reach` now
says whenever a later saved version *could* be out of reach, which claims never could. And the case that `newer` was tested on, where both other keepers had just stopped,
now ends with the version itself on two stand-ins.

## When there is no state

A saved version is on three machines. So it cannot have been missed if all machines answered, or if fewer than three are unaccounted for: out of reach, or not
caught up since they started. An agent cannot tell an old disk from a good one, so every start counts as a possible loss. Once a survey is complete and the machine has
all that it found, the machine answers for its own workers alone, however many others are down later.

The price: after a power loss of the whole fleet, with one machine still missing, a worker that never saved anything gets `out_of_reach`, not `empty`, until that machine
returns or is retired. Two old disks and the missing machine would look just the same. Machines that no witness has ever seen start are left out, or one bad host
would keep a new fleet from starting.

## Dropping a copy

Machines that disagree on the placement could each see three other copies and all drop theirs. A copy now goes only on receipts that were asked for after its
machine last gave one. Those times rise along any chain of machines that rely on each other, so there is no cycle, and the last to drop leaves three.

## Memory

The two buffers of each mailbox, the desks and a small store are now part of the least that a machine needs, so `fleet check` refuses what would not fit, and nothing
turns `publish` off later. Fleet files at the very least bounds of the last release must still start. They get mailboxes with no buffers, as they did then. With 8,000 workers on 1,000 machines the default bounds then left a stuck channel no room beside it, so a new machine makes fewer desks until they do.

## Measured

With real agents, on one host that other work kept full. One run of each.

| | Before | Now |
|---|---|---|
| States lost in a rolling reboot at 10 Mbit/s | 23 of 45 | 0 |
| The same with every disk emptied too | | 0, at 7 s a machine |
| States lost when 11 of 16 machines are retired at once | 4 of 16 | 0 |
| Moved workers that were told `empty` | some | 0 of 240 |
| Slowest `wait_for_copies` while a keeper stops | about 1 s | 21 ms |

The last release's agents kept 12 states of up to 64 KB on four machines. All came through the upgrade whole.

In the simulator (`whole_job --workers 1000 --rate 1000 --zones 3 --publish 4096`: 125 machines, syncs of up to 2 ms), messages have a p50 of 14 ms and a p99 of 22, and saving
36 and 45. That is a round trip and the slot after the sync. Sending the copies on the lane for small messages changed neither figure, so they stay out of its way.

## Wrong guesses

- **A stopping agent needs to tell its peers.** Its routes go at once anyway, and a publisher passes over a machine with no route. That covers a killed agent too.
- **Counting the machines that are unaccounted for is enough.** One seed in 1,500 cloned a machine and cut the original off. It had caught up long before, counted two machines away,
  and said `empty` of a state that its clone had helped to save. `empty` now also needs answers from more machines than are away. A version that was found does not, or the last of three machines could not vouch for its copy.
- **A retired machine that has gone need not be counted.** Two seeds in 3,000 saved a version on three machines, retired one, and cut off the other two. The rest counted two away, and
  vouched for an older version. It now counts until some agent has found, by a complete survey, that no version lacks a copy. Surveys spread that finding, and
  a retired machine makes it itself before it is safe to stop. A first rule, a minute's doubt after any three retirements, kept moved workers from resuming in a chaos run.
- **A retired machine that has been away for a minute is gone.** That let dead machines be retired with no further step. But an audit pointed out that a cut of a minute then turns a saved state into `empty`.
  Two retired machines and one lost disk did so at once. No timer can tell a cut from a death, so only the operator now gives up a disk, with `written_off`. The timer had also hidden that the finding above lived in memory:
  without it, a blackout would make every machine that was ever retired missed again. So it is now in the incarnation record. One of format 1 accounts for all that are retired when it is read, since those kept nothing on disk.
  A retired machine is safe to stop only once three disks have that finding. Letting it go sooner while surveys were inconclusive left 10 of 3,000 seeds out of reach after the heal.
  We first kept only how many were accounted for. The audit's next run showed that a second retirement then counts the first machine as missing, for good if two others are catching up. It is a set now.
  We also left a written-off machine out of the count altogether. Seed 31013144 on `8bc9c41` had the other two copies behind a cut, and vouched for an older version.
  The price is a second command when two machines boot while a third is dead. The simulator no longer takes a retired machine's stop or cut for a lost disk.
- **A machine that is owed nothing has caught up.** A fleet of one or two that had not yet read the larger file owed the added machines nothing, and kept two copies at most. When its machines then stopped,
  the added ones counted fewer than three away, and said `empty`. An agent of so small a fleet now owes every machine that its file does not name.
- **A retired machine should be shut out.** That is what lost its copies.

## What an independent audit found

A second driver, written from the promises alone, staged cases that the simulator's mix of faults had not reached. Four failed. `8366489` has the fixes.

- **A home can vouch for its own workers.** Cut off with an old fleet file, it went on doing so while a worker was moved and saved later versions. A home that is cut off now says `out_of_reach`.
- **A finished survey means caught up.** An old disk that refused the copies it had found still counted. It must hold them.
- **Catching up means having the newest version.** A busy publisher always had a newer one, so it never ended. It needs only what the survey found.
- **`--safe-to-stop` may say yes where catching up cannot end.** It now says no. That is only truthful: fetches stay unsure until the dead machines are started or retired.

With scarce memory the simulator also showed a fetch that reported one copy of a version that had three, since a session's reset forgets receipts. Nothing was wrongly called saved. Copies are now counted again before the answer (`9436414`).

## Catching up while machines stay away

Two dead machines and one that has restarted make three unaccounted for, so it never caught up, and a rolling restart stalled. The danger is real: a version on just those three, and an old disk.
Even a machine that the rest last saw with all its copies elsewhere may since have met the two behind a cut.

| Option | Why not, or why |
|---|---|
| Trust a disk that says it is whole | A backup says so too |
| Peers remember how far each disk had got | Not built. It misses what was saved behind a cut, after their last word of it |
| Save only while most machines are heard | Not built. Three machines that are cut off can save today |
| The fleet writes absent machines off | Not built. A return needs a quorum that outlasts restarts, and a new agent knows nothing of it |
| **An inventory in shared memory** | It outlives the agent and no backup brings it back, so a disk that matches it has lost nothing. That covers agents that restart, even all at once, but no boot |
| **A pledge** | With two or more away, an agent shuns them, has its copies made on three others, and tells every machine in reach. That covers a boot, even with an empty disk, of one machine at a time |

A pledge stands only if every machine that answers holds it and has not heard the absent ones since. So one answer ends the shunning, and no quorum is needed. The list of the shunned is in shared memory, or the next agent
would not be bound by it. The next boot is not, so a pledge reaches over one boot only, and only if half of the witnesses are there to say that there was no other.

It costs a record between every two machines when a further one goes, so an agent waits 20 ms for each machine of the fleet first. That was not measured on a large fleet. A machine that meets only those it shuns saves nothing with them.

Any restart voided a pledge, and it did nothing for a machine that had left earlier. [Leavers](rules/leavers-hold-nothing-alone.md) make up for both.

Still unsure: machines that boot together while others are away, and one that boots before it could pledge. The first is partly knowable, but a machine that has booted holds no pledge, and may have released one.

## Clones

The last of three machines used to vouch for its copy, though the other two could be saving with its clone. Now no version is vouched for without a majority. The price is `out_of_reach`, beside the right bytes, on the last of two or three machines and on two of four.

In a larger fleet, a clone behind a cut with two others and most witnesses looked to the rest like two dead machines, so they vouched for an older version. A worker that moved by a file which only three cut-off machines had did the same to its old home.
The simulator's clones had always cut the original off, or booted it. With this cut added, 3 of 60 seeds of six machines failed, and none of 200 do now.

| Option | Why not, or why |
|---|---|
| A fetch is unsure whenever two machines are down with a witness among them | Not built. Among five machines, any two deaths would stop every resume |
| The newcomer waits for three others | Enough against a survey, which counts three away. But a home vouches for its own workers however many are away, if it hears a majority |
| Every save waits for a majority | Not built. Each save would pay for what only a boot or a move can cause |
| **The newcomer gives notice, and waits until those who have not taken it are no majority** | Any majority that the original hears then has a machine that knows. It costs two small records for each other machine and one sync there, once |

The original counts on its own side, so a boot needs more than half of the *other* machines: three among five or six, and four among seven or eight. A move needs only half of all, so workers can still be moved off two dead machines of five.
The price is that a machine which boots into the barest majority of an odd fleet waits for one more. Nothing can tell that from the case above. A home now needs a true majority too, where half used to do.

What else had to hold:

- **The notice must outlast its taker's agent,** so it is taken only once the boot is in the synced floors. It must also outlast the original's memory of hearing that machine, so not within a second of the last word from the earlier boot.
- **A taker can lose its disk,** and then go over to the original. So a machine that has heard no majority counts only those that have not booted since, or have caught up. Until then it is unaccounted for in surveys, and a fetch gives it 300 ms to settle that.
  This alone made one reboot among four machines, with another dead, leave every fetch unsure. A fleet of four therefore pledges for a single absence. Among three nothing can help, but nothing can be saved then either.
- **A pledge lets a machine catch up without meeting those it shuns,** who may be the only others to know. So it takes no notice while it hears only them. A test of that found that the clone's word could end the pledge while the original still held it, so a machine's word now counts only once its boot is known.
  That deadlocked three machines that were left after a retirement, in 7 of 500 seeds, so a pledge now needs two holders. A machine that hears only those it shuns and one that has booted still waits, until another is back or retired.
- **A floor does not say whether that copy ran.** A machine that finds a later one of its own gives notice again, and vouches only while at most one other is away.
- **An old home may never be cut off.** The notice of a move goes to it too, and it stops vouching until it has the file.

## Backups and bounds

A folder of `snapshot --out` had only the bytes, so a file that was cut short was restored. A header in each file would break those who read them, so the sizes and checksums are in a hidden file.

Of 8,085 fleet files at or near the least bounds at which the last release could publish, 99 could no longer, and 3 did not start. Desks had grown. A machine now makes do with one before it gives up publishing, which mends the 99.
The 3 remain: a worker's least memory has grown by 110 to 160 KiB, which matters where the bound was within that of the least.
