# What was already admitted at 0.3.0

An independent reader (a model) gathered these from the journal, the history, and the limits and looser checks that followed failing runs. Files in [bugs/](bugs/README.md) call them "known bugs", by these numbers.
[Another page](leads.md) says where each stands now. The table and notes here are from a review halfway through the fixes, and the text below them is a record. Neither follows later changes.

| Known bugs | Where they stand |
|---|---|
| 3, 4, 7, 8, 9, 17 | Fixed. [The index](bugs/README.md) has each |
| 5 | The answer is not reliable until the claims have come |
| 1, 14, 15 | One likely cause is [fixed](bugs/fixed/reader-never-catches-up.md). Not shown to be mended: the recorded run has been repeated only on one host, with up to 18 machines |
| 2 | Its first moments [cannot be closed](bugs/pause-first-moments.md). A pause across reboots is [counted in most cases](bugs/fixed/pause-outlives-neighbours.md) |
| 6, 16 | Open, with tests in tests/bugs |
| 11, 20, 21, 23 | Partly fixed. Gaps now [outlast a kill](bugs/fixed/full-run-dir-forgets-gaps.md). A full disk can still purge a channel. A hung disk still holds up spilled messages, as promise 4 says |
| 10, 12, 13, 22 | Checked again. One more case was found and fixed. [Each of the rest](saved-state-limits.md) is proved, a choice, or (13) not reproduced |
| 24 | The excuse of a single copy is gone. [The others](saved-state-limits.md#the-simulator) now allow only what promise 8 does |
| 25 | The check now allows only what the promise does: the message's time on its way, or 0.8 s after a query. It had allowed 0.4 s more than a quick message took, and any event interval |
| 27 | The scorer no longer excuses blame of a failing machine's workers unless an outage has ended them. Its other excuses are the promise's: `machine_unheard`, a worker that was not run, and `report_age` |
| 28 | As strict as the promise: where rows do not fit, that is a turn for each, and an unknown age in between. Not changed |
| 29 | Two are tightened: a row may be missing only after the fleet grows, and a watch is excused by when its agent really ran, and not by what the view says. The wait for messages in flight, the purge and the unknown age are promised. The rest excuse no promised answer, but for the bound on `news` in an agent's last step, which stays. [`missed` is now checked](bugs/fixed/watch-skips-first-start-of-boot.md) too |
| 18 | Two causes of a needless `behind` are fixed: [a gap during a recount](bugs/fixed/recount-holds-up-a-gap.md), and [a recount that waits](bugs/fixed/keeper-behind-without-need.md). Its own seeds cannot be replayed on today's code |
| 19 | One cause is [fixed](bugs/fixed/repair-never-gains-on-log.md). The other seed cannot be replayed on today's code |
| 26 | Narrowed, as said below. The cap of 40 s stays |
| 30 | Open: these variants still need their cores, and none is in CI. `grid-changes` [was traced](chaos.md#slow-restarts-on-a-loaded-host) to restarts of over a second, and true answers. `one` passed its seed again, at a load of 70. `valve` was not run again |
| 31 | The script is at fault: it counts refusals, which promise 7 allows after any wait for a core. At a load of 67, 3% and 8% were refused, and nothing was lost. `Lanes.OneThatIsBoundByMemoryIsAcknowledgedAtOnce` guards the same fix in simulated time, and fails without it |
| 32 | Not looked at again |

Of the leads in D, testers reproduced those about K34, a subject listed after its reboot, a retired sender's contact, `Failures::take` and `closing`, `restore` and `await_permit`. Each is in the index.
A retired worker on a written-off machine does open and send, but no promise forbids that. The missing holder of K19, stalled pledges and slow rows at 8 MiB were tried, and did not show. The rest were not tried.

Leads about messages, from reading the fixes:

| Lead | Verdict |
|---|---|
| A passing EIO or ESTALE discards a spill | [Fixed](bugs/fixed/read-error-discards-spill.md). Its test has ELOOP stand for them |
| The fate log is freed only when all channels have drained | Reproduced and [fixed](bugs/fixed/fate-log-fills-with-read-entries.md) |
| A slow link gets a copy twice | Reproduced and [fixed](bugs/fixed/slow-link-gets-copy-twice.md) |
| Link and TLS buffers are counted by size, not capacity | True, but no bound was passed. At the least bounds, with floods among 16 and 36 real agents that were paused in turn, the peak was 36 of 49 MiB. A simulated relay for 15 machines took 45 of 49 (`ARelayStaysWithinTheBound`) |
| Contacts beyond the plan are not capped | True by reading, and not staged. There is at most one for each id, of about 830 bytes, and the plan gives up send blocks for them. At the least bounds it has none to give. A cap is what made [messages hang](bugs/fixed/replaced-workers-message-hangs.md) |
| The index of a queue's gaps is outside the memory plan | True by reading, and neither staged nor fixed. It takes about 100 bytes for each 2,000 gaps on disk. That is 100 KB when senders are held back, and up to 3 MB if every other letter of a full 8 GiB queue has expired. The gaps in memory add 32 KB, or 256 KB on a full disk. All are for each worker |
| Gaps may take the disk's last 64 MiB | [Fixed](bugs/fixed/gaps-take-last-disk-room.md): they leave 1 MiB |
| A full disk can still purge a channel | Not tried again. Promise 4 states it |
| Two tests were never seen to fail | Both do. The one of read errors fails if every error is a loss, and `ThatNobodyWantsDoNotCloseTheirChannel` if a sender with no room does not ask for fates |
| Seed 100401920 on 05039e0: `held up` behind a message to a machine that had lost power | From its trace, the links to that machine were down only after 2.7 s, as promise 7 allows after stalls. The earlier message timed out that much later. The check does not allow for that, and was left as it is |
| The fence drops the first messages of a sender that crashed and then moved | True by reading, and [its known cost](rules/moves-is-a-fence.md). No promise breaks: the successor is told that earlier outcomes are lost. A mailbox with no mark cannot know what its worker read elsewhere |
| `discard_read` punches its hole before `refilled` is stored | Refuted by reading. Only a sweep moves `refilled` without storing it, and `Inbox::advance` stores it later in the same poll, before any discard |
| The notice of a clone allows only 0.5 s one way | Did not show. In the simulator an original that nobody heard still vouched after 3 s, but at six timings its clone took 1.6 s to save, and the original was unsure by then |

Of the known bugs about messages:

- **14 and 15** did not show in `fleet_waits` on 125 one-core machines in three zones, with three stalling and a fifth cut off one way for 6 s. Healthy pairs waited 230 ms at most, and their p99 was back within a second. That is not the size at which they were seen.
- **26.** A backlog now excuses a channel only while that channel moves every 1.5 s. The cap of 40 s stays, since the promise gives a backlog no deadline at all. So do the 10 s for a sender that is reading full records, but those no longer excuse a running sender's channel that stands still. The one seed that had not been diagnosed, scarce 4201601, [was a backlog that never stopped](bugs-found-by-the-simulator.md).
- **30** was not looked at. **31** passed twice on a host with a load of 46 on 32 cores, with under 5% refused. Its limit still depends on the host.
- Both tests named `AReaderThatCatchesUp...` fail when a contact keeps only its last three readings, as it once did.

Leads about the operator's tools, from reading the fixes:

| Lead | Verdict |
|---|---|
| `restore` trusts the clock of the snapshot's host | Reproduced both ways, and [fixed](bugs/fixed/restore-trusts-snapshot-clock.md) |
| A second `restore` with one of three machines down says `failed` | Reproduced, and left. It changes nothing, and says `kept` once the machine is back. Two copies in reach look the same as [a version that was never saved](bugs/fixed/restore-again-says-kept.md), and the manual says so |
| A scrape is not in the memory plan | Reproduced, and [fixed](bugs/fixed/scrape-passes-memory-plan.md) |
| `send --from` and `publish --as` fail that worker's waiting messages | Reproduced, and [fixed](bugs/fixed/borrowed-name-fails-waiting-messages.md) |
| `Names::reload` never retries | Reproduced, and [fixed](bugs/fixed/up-never-rereads-fleet-file.md) |
| The test of HTTP fields may be unable to fail | Refuted: it fails without the limit |

The leads about saved state [have their findings](saved-state-limits.md#leads): the retry with no journal was reproduced and fixed, and stalled pledges were refuted.

SIM is journal/bugs-found-by-the-simulator.md. A seed gives the same run only on its own commit, and those marked * ran on states that were never commits. Promise numbers are those of docs/promises.md.

## A. Open faults in the product

### 1. The recorded run on 1,000 machines failed two rules: healthy channels stalled for up to 52 s and ended `unknown`
- Kind: broken promise. Promises 6 and 7; the brief's 1,000 machines.
- Showed: `hearsay-chaos host` + `hearsay-check`, 1,000 one-core machines, 4,000 workers, 581 million messages (that section's build is `239121f`).
  `healthy_channels_move` failed 8,724 of 17,323 checks; 194 receivers had not caught up 27 s after the last heal;
  `calm_means_delivered` failed 59 times (senders closed with messages under way); 5.6 million sends refused.
  Earlier: `99d4b0b` failed `healthy_channels_move` 130 of 31,433 on 125 machines, and a run on 500 failed it too.
- Cause: likely receive livelock on one core. Gathering (13fb290) eased it on a small fleet, but "a reader that needs more than the machine has still falls behind".
  **Not repeated at 1,000 or 500.** Unsure whether fixed.
- Source: docs/benchmarks.md "Recorded faults"; journal/real-machines.md "On 1,000 one-core machines", "Still open"; journal/gathering.md.

### 2. After a hypervisor's pause, reliable answers have short ages and expired messages are handed over
- Kind: wrong answer (an exception was written into the promise). Promise 1 "no age looks short"; docs/reference/api.md still says flatly "An age is never too short" and "`receive` never returns it after that time".
- Showed: a pause of 10 s with stopped clocks; messages with 2 s to live were delivered (the case paused-vm.sh).
  6c1bce1 and e2e55fd correct the clock only once a neighbour is heard that was known before and not paused too. Without one, the time is never made up;
  only a fleet of three or more turns unreliable, after 0.7 s.
- Changed: product in part, then words (80003c6, 4aeb068, 2cf3cdd). The journal says nothing local can close the window.
- Source: journal/certainty-for-each-entry.md "Clocks that stand still"; docs/promises.md "Not promised".

### 3. While a clone stands in for a cut-off machine, running workers are called `crashed` and their messages fail early
- Kind: wrong answer, loosened check. Promise 1 "no running worker is blamed" (no exception for clones is stated); promise 4's timeout.
- Showed: the first two runs of `tests/chaos/run build clones` broke `silent_spares_the_living` and `failure_waits_its_time`.
- Cause: a clone looks like a reboot. **Only the checker changed** (3447ce6, narrowed by 1d99408). The chaos clone runs no workers.
- Source: journal/chaos.md "Clones across a cut"; SIM "Where a check asked for more than is promised".

### 4. `freshest` omits the only living last reader of an earlier incarnation
- Kind: wrong answer. The brief (pick the peer with the newest knowledge); promise 1 (right, or not reliable); check `stale freshest`.
- Showed: seed **50044395 on 559925a**.
- Cause (likely): a restarted agent's inherited table was full of readers whose deaths it had yet to learn, so it turned the claim away, and the reader never claims again. Not fixed.
- Source: SIM "Seeds from 50,000,001", Open.

### 5. A starved machine names a dead worker's last reader seconds late, so an earlier reader is named meanwhile
- Kind: wrong or stale answer. The brief; docs/reference/state.md "allow half a second"; the target of 0.5 s.
- Showed: real stand-in at `cb70242`, 3.1 and 1.1 s. After the fix (0ac3f25), `return_costs --publish 0 --rate 100 --stalled-percent 60` on `4a7c579`:
  9 of 1,312 readers over 1.5 s late, and the worst not named within 4 s.
- Cause: that machine's budget for claims is spent. "We left that." The fixes never ran on real machines.
- Source: journal/knowledge-at-a-return.md "Late last readers", "Still open".

### 6. Reliable `silent` lists running, sending workers of starved machines
- Kind: wrong answer, allowed by redefining the promise. The brief's dashboard; promises 1 and 7.
- Showed: `hearsay bench --workers 4000 --machines 500 --rate 50 --pattern peers --queries` on 32 cores: `unheard_flags` 0, 4,706 and 5,734; usable polls 0%, 90%, 95% (target 99%).
  With 32 agents on one core, reliable answers about state "do list workers whose messages have just been read".
  At 4.8 Mbit/s (`overloads`), a live machine goes unheard for up to 9 s (5.7 before).
- Changed: product and meaning (bec762d, 80003c6). They are now `machine_unheard`, which no longer counts as a false flag. See item 27.
- Source: docs/benchmarks.md "4,000 workers on 500 agents"; journal/certainty-for-each-entry.md "The rule"; journal/one-swamped-host.md "Starved agents and `silent`"; journal/one-verdict-for-a-link.md "When a link is down".

### 7. A worker whose receivers are all full is not listed as unheard while sessions keep resetting
- Kind: wrong answer (an omission). docs/reference/api.md `silent(t, Silence::state)`; check `missed state flag`.
- Showed: 4 of 500 scarce seeds with three machines and only `flood` and `stop_reading`
  (`HEARSAY_PLANT=scarce build/bin/hearsay-sim-planted --count 500 --machines 3 --faults flood stop_reading`; this command is put together from the text, and the seeds are not recorded).
- Cause: each planted reset resends a refused message, so the agent always sees a flight. A channel forgets across a reset that it has no room. Not fixed.
- Source: SIM "Seeds from 32,000,001", Open.

### 8. `unheard_for` is 0.6 to 1.1 s too long
- Kind: wrong answer. The bounds under docs/promises.md "Not promised"; check `stale freshest`.
- Showed: seeds **60029758 and 60097104 on 0d6dd22** (the final library). They fail even the loosened check of item 25.
- Cause: the last message had waited over a second, for room or across a split; the second is dated by its first departure. Not fixed.
- Source: SIM "Seeds from 50,000,001", Open.

### 9. A worker can crash its agent when the run folder is full
- Kind: security, crash (words narrowed). "A worker ... cannot crash an agent" gained "while the run folder has room" in b4e5521.
- Showed: SIGBUS on a full tmpfs (the case sigbus-on-full-tmpfs.sh, full-run-dir.sh). b4e5521 mended the ordinary paths. No run of the remaining case, a worker that scribbles on its mailbox, is recorded.
- Cause: touching a hole of a mapped tmpfs file raises SIGBUS. The journal also says that the worker group can fill the run folder, through the file of asked rows; only observers were shut out (d9ff49d).
- Source: docs/promises.md "Members are trusted"; journal/mailbox-memory.md "A full tmpfs"; journal/rows-on-demand.md "Telling the agent".

### 10. Saved state can be lost or denied with fewer real disk losses than the headline of promise 8 suggests
- Kind: loss (allowed by words and checks that changed after failures). Promise 8 "survives the loss of any two disks ... and any change that `fleet check --after` and `--safe-to-stop` allow".
- A running clone counts as one lost disk: added to the promise in 582e76e. Seed **50052000 on 559925a** (`missed state`: two rolled-back disks and a displaced clone) was closed by changing only the check, 0d6dd22.
- A fleet of three that retires one machine and then loses both other disks: seed **8000494 on 60ef192** (`missed state`). Only the check changed (bb1d016, narrowed by 0811833).
- Two machines, a rolling reboot with emptied disks 0.1 s apart: "one seed in ten lost state". Only the simulated operator changed (47d8181), since the manual forbids it. `--safe-to-stop` reserves nothing.
- A written-off machine counts as a lost disk (666e868, def3fa0; product and words).
- Source: those commits; SIM "Seeds from 5,000,001", "Seeds from 50,000,001"; journal/copies-on-disk.md "Clones".

### 11. Upgrading from 0.2 can lose its published state, and some valid files no longer start
- Kind: loss, broken upgrade (words only).
- Stopping `hearsay up`, a reboot, or removing the run folders before step 5 deletes the state that 0.2 reported as copied. 6f28860 only added "take a snapshot first".
- `hearsay restore` of a 0.2 folder, which has no manifest, takes a truncated file as a state, with a warning (5dade67).
- 3 of 8,085 fleet files at the least bounds do not start. An agent within 20 MiB of the least `agent_memory` may not. Incarnation records of format 2 cannot be read by 0.2.
- Source: CHANGELOG.md "Upgrading to 0.3.0"; docs/reference/operations.md "Backups"; journal/copies-on-disk.md "Backups and bounds".

### 12. Saving and fetching can stay stuck until an operator acts
- Kind: hang (documented after failing runs). Promise 8's availability; docs/reference/operations.md "A power loss, even of the whole fleet, needs no operator".
- After three machines lose power together and one stays away, fetches are `out_of_reach` and `--safe-to-stop` says no until it returns or is written off. The same among three, for a boot while another is away.
- A booted machine saves nothing until over half of the others know of the boot (1357be7). One that "hears only those it shuns and one that has booted still waits, until another is back or retired".
  "Still unsure: machines that boot together while others are away, and one that boots before it could pledge."
- Seed **32035106 on 039aa02** (`lost state`): out of reach until a write-off, though the retired machine had handed on. Only the simulated operator changed (e21545b, 9109d63).
- Source: journal/copies-on-disk.md "When there is no state", "Catching up while machines stay away", "Clones"; docs/reference/operations.md "Published state".

### 13. Fetches failed on 500 real machines, and that was never reproduced
- Kind: broken promise (unsure; it may be an honest `out_of_reach`). Promise 8.
- Showed: `hearsay bench --fleet FILE --host-index I --whole-job`, with a fifth and a third losing power: one and six fetches failed.
- Cause: not known. "A random third has all three copies of one version in 27."
- Source: docs/benchmarks.md "Faults"; journal/knowledge-at-a-return.md "Still open".

### 14. One healthy receiver falls seconds behind with no fault in force
- Kind: broken promise, stall. Promises 6 and 7.
- Showed: 500 machines with ticks: slowest messages of 9 and 12 s, and nothing logged. Stand-in at `239121f`, third run: seconds behind with no fault and no ticks.
  Calm run of `cb70242`: slowest 625 ms (must be 500). On one swamped host a single worker was held up for 10 to 12 s in two runs: "We have not found why."
- Cause: perhaps small grants (ec358bd) or livelock (13fb290); "not shown". Not seen in three later stand-in runs. Unsure whether fixed.
- Source: journal/real-machines.md "What did not work", "A return on the stand-in"; journal/knowledge-at-a-return.md "One receiver far behind"; journal/one-swamped-host.md.

### 15. A scattered one-way cut slows healthy pairs, and recovery takes over 9 s
- Kind: broken promise. Promises 6 and 7; a worst second of 300 ms.
- Showed: 1,000 machines, a fifth cut off one way for 6 s: worst second 796 ms, 599 after, not normal within 9 s. Stand-in: 449 ms. A third's return: 634 ms on 500, and 307 on the latest stand-in.
- Cause (a guess): one link that is slow to go down draws all traffic for the cut-off machines. "Did not reproduce, and are not mended."
- Source: journal/one-verdict-for-a-link.md "A scattered one-way cut"; docs/benchmarks.md.

### 16. Rows that are asked about are staler than the documented 1 s
- Kind: broken promise. docs/reference/api.md "Asking keeps a row fresh ... within 1 s under any traffic".
- Showed: `return_costs --rate 100` on 125 machines: 1.0 to 1.2 s with no fault, and 1.4 with starved machines. Real: 1.4 s twice on the stand-in; 1.7 and 2.4 s on 1,000 under faults; 17.5 s on 500 (earlier build; mended, but not rerun at 500).
  Scarce seed **10901757*** (`stale row`): a machine could not decode another's rows for over a second, probably for want of their base; why is not known.
- Source: journal/knowledge-at-a-return.md "Stale rows", "Still open"; SIM "The deadline for outcomes", Open.

### 17. A keeper can stay missing from one machine's `freshest`
- Kind: wrong answer (partly mended; unsure). docs/reference/state.md "Keep it yourself"; check `stale keeper`.
- Showed: seed 7710260 on `2c5ecee`, with a seventh keeper. 1070b93 keeps two spare claims. "It still takes the keeper's machine to bring back a third", and a machine with bare mailboxes has spares only where its bound has room.
- Source: journal/kept-state.md "What was wrong at first".

### 18. Keepers are `behind` for over a second after a cut, and reliable answers may name one that let go 2 s ago
- Kind: wrong answer (bounded by new words). docs/promises.md "Kept state"; check `feed age`.
- Showed: **11002122 on 3280a67**, **6000717 on 14295ec**, 10409011*, scarce 10801345* and 10902071*: grids of 33 to 81 machines with links of 9 ms.
  Recaps (cffab13) mended two like them (32000111, 32051967), so these are probably fixed, but the journal still lists them as open and no replay is recorded.
- Changed: product and words (7924f33, 3601740, 4aeb068). Under link overload only 36% of answers are reliable.
- Source: SIM "The deadline for outcomes", Open; journal/feeds.md "Recaps"; journal/certainty-for-each-entry.md "Keepers that are far behind".

### 19. Answers stay unreliable too long just after a start
- Kind: broken promise (mild). docs/reference/api.md on `coverage.reliable`; check `unreliable` (300 ms).
- Showed: **40437411 on 4a29344** (0.38 s; pages of 32 bytes fell behind their logs; 2407559 did not help) and **60098707 on 0d6dd22** (0.36 s, links of 9 ms; not traced).
- Source: SIM "Seeds from 50,000,001", Open.

### 20. Senders far behind on gaps get `unknown`, have live messages failed, or stall a reader
- Kind: broken promise, hang (limits added after failures). Promises 4, 6 and 7.
- Over 1,023 gaps behind, expired messages become `unknown` after a restart of the receiver's agent or damage to its disk (fd1c5a3, 4aeb068).
- On a full disk, past about 115,000 gaps, the agent purges that channel, so live queued messages are `not_delivered` (31e1b7b; words in 1357be7). If small senders take the last 32 KB too, the reader waits.
- Scarce 10705125* (`no outcome`): a kept page of gaps held up other reads for 4 s. After fdfc434, "Sixteen full ones can still do it."
- Source: journal/dropping-messages.md "How the sender hears"; SIM "Seeds from 10,000,001".

### 21. Known ways to wait without limit
- Kind: hang (accepted by design; no failing run is recorded). Promises 4 and 7.
- `delivery_timeout` counts only while no route exists: "a machine whose links work, but whose sessions never answer, would hold messages for ever" (4703a01; words in eb8c4a1).
- A hung disk: spilled messages have no outcome for as long as it hangs, and there is one disk thread (words in fd1c5a3). A stopping agent serves on until its disk's work has ended (7e081e6).
- Source: journal/one-verdict-for-a-link.md "When messages fail"; journal/word-of-failures.md "A disk that hangs"; docs/reference/operations.md "Stopping a machine".

### 22. Incarnation numbers can fall or repeat in three documented cases
- Kind: broken promise of the brief ("never reused after restart"), stated as limits of promise 3. They predate d4d7cd7.
- A lost or rolled-back disk, a clock set back and a witness that lost its disk; two copies with no common witness (1 in 524,288); a machine cloned with its memory. Agents also cannot enforce one change of witness at a time.
- Source: docs/promises.md 3; journal/model-of-incarnations.md "Limits that the model shows to be real".

### 23. Smaller known wrong answers and refusals
- Kind: wrong answer, broken promise (mild).
- After the resolution falls to 0, `hold` refuses a true older version that came at second hand (e07ce89; journal/naming-versions.md "What a fetch teaches").
- A successor that a reboot took before any bulletin stays `machine_unheard`, never `crashed`, until the next starts (journal/answers-at-scale.md "Around a restart").
- A worker that closed can be called `crashed` if power goes before the report (SIM "Where a check asked for more than is promised").
- A timeout can be 0.4 s late in a large outage (journal/cpu-of-channels.md "Reviews").
- `stale freshest` seed **30000269 on 2cf3cdd** was "not diagnosed", and left the journal in 51be6fc with no cause of its own. It had been grouped with 32066538, which was fixed. Unsure.

## B. Checks that were loosened after a failure

### 24. The simulator demands only one copy of a version saved near a fault or a fleet change
- Kind: loosened check. Promise 8 (three disks).
- tests/sim/checks/saved_states.cpp, `may_be_fewer ? 1 : machines`: it applies if the fleet file is unread or was just read, or the machine's standing changed within `kRecovery`. Such a version is then excused by one lost disk.
  It was widened by 495146c and d18581b after `unsynced state` seeds **6004708 and 7001322**. Check only.
- 258f00b: the last snapshot may be short of copies after fresh damage, and is retried up to three times (`copies`, 10105520*). Check only.
- e21545b, 9109d63: the last snapshot waits up to 8 s for write-off advice (`lost state`, 32035106 and 32011685). Simulator only.
- a165b16: the chaos checker excuses the state of a retired worker. Check only; documented.

### 25. The check on too long an `unheard_for`, and its documented bound, were widened repeatedly
- Kind: loosened check. tests/sim/checks/audit.cpp, `wrongly_unheard`.
- 9e79550 (product and check; the words went from 0.4 to 0.8 s), 0d1454b (check only), 7474944 (narrowed again), 7c209b1 (check only: it allows the message's whole time on the way, after seeds **5002260 and 5007667**). 80003c6 had added that limit to the words.

### 26. The simulator's deadline for outcomes was stretched by up to 40 s
- Kind: loosened check. Promises 4 and 7; check `no outcome`.
- About 1 seed in 3,700 ended with a flood still moving (7001612; scarce 5500299 and 5504289 on `2c5ecee`; scarce 4201601 on `54d1008`, never diagnosed).
  513cf33 lets a backlog earn time, and 559925a caps that at 40 s. Check only. It also moves while full records of outcomes are being read (2401168).

### 27. The benchmark's scorer of false and missed flags was changed until it read 0
- Kind: loosened check (and tightened in other ways). Promise 1.
- a97a74a, b0170d0, eb760ca, 3f591cb, d5180fa. Runs had counted 265 and 59 false flags, then 0 to 2, and three had 4, 49 and 334; "the first two were not examined".
  `machine_unheard` is no false flag, a worker that its host did not run may be `stalled`, a blame that was true when reported no longer counts, and a fault with no reliable answer is `unseen_faults`. Scorer only.
- Source: journal/one-swamped-host.md "The flags were the scorer's"; journal/certainty-for-each-entry.md "Measured".

### 28. `sparse` no longer demands rows within 5 s, and 68% of its answers have an unknown age
- Kind: loosened check. Promise 2's notes; rule `rows_keep_up`.
- `tests/chaos/run build sparse` had failed it since catch-up was removed. 16e43c1 demands only turns there (`quiet` keeps the limit). The product changed too (2c0e6b9), and the words (ef2928a, 63f0236).
  An unknown age passes `row_has_its_age`.

### 29. Other checks that were eased, with no change to the product
- Kind: loosened check.
- 55f9ccf, 7474944, 513cf33, 2cf3cdd: no state flag is demanded while a message is in flight, for up to 2 s (`missed state flag`, 10021596; scarce 10903318*).
- a3bfc52: a row may be missing after the fleet grows (`stale row`, 10404109*, 10408516*). It compares `matrix_limit` as well as the number of columns.
- 3280a67: nothing is asked of a watch whose machine has just woken (`watch`, 10411066*).
- 161d417: a purge excuses the failure of a channel's first message (`needless failure`, 8004637 on `60ef192`).
- 14295ec: the bound on `news` is left out for the step in which an agent dies (scarce 5500757).
- c53e60c: `new_state_is_not_listed` had failed 117 times on 1,000 machines; an unknown age is now judged only within the rule's window. That those were `machine_unheard` "is only inferred".
- 512443f: tests/sim/outage_test.cpp allows dropped segments for 150 ms after an agent's start.
- be685cb: a simulated turn ends with its agent (`no progress`, 60072234 on `0d6dd22`). One can still outlast the shortage of CPU.
- f15553e: two planted bugs are now expected at other checks.
- Eased and then restored, so not open: floods (559925a), write-offs amid faults (9109d63), a starved machine's rows (7fa2e74), the scarce deadline (c9134fb), the clone excuse for fleets of three (3139572), keepers' stamps up to 256 too high (b05bde0).

## C. Flaky tests, and what is not tested

### 30. Chaos variants fail on a busy host
- Kind: flaky test. Promises 1, 6 and 7.
- `SEED=519092 tests/chaos/run build valve` failed five rules on a saturated host and two on a busy one (`healthy_channels_move` 6 of 1,162; `rows_keep_up` 1 of 4,255). It passed once, on a quiet host at `be685cb`. It needs 17 cores.
- `grid-changes` listed living workers as `machine_unheard` in four runs of five on a loaded host. Two causes were mended (7e081e6); which had struck is not known.
- `one` with seed 187008 failed once, with its rule not noted; three reruns passed. With 200 workers on each of three machines, messages were once under way over 5 s after the heal; cause not proven.
- Source: journal/chaos.md "`valve`", "Starved hosts", "Slow restarts on a loaded host", "Clones across a cut".

### 31. `full-lane-waits-for-lazy-ack` can fail on a loaded host
- Kind: flaky test. the case full-lane-waits-for-lazy-ack.sh wants nine sends in ten to find room. With the least `agent_memory`, 2% are refused on an idle host, and 10 to 13% on two shared cores.
- Cause: the send buffer holds 3.5 ms of that load. Source: journal/one-verdict-for-a-link.md "What slows a sender".

### 32. Tests that are skipped or outside CI, and things that never ran
- Kind: gap in testing. There is no `DISABLED_` or `xfail` test, and no TODO or FIXME in src/.
- `.ci/run` has no `make chaos` (only a short run, which misses the planted "`close` calls messages under way `not_delivered`"), no large sweep, no live fuzzing, no full-size scenarios and no staged cases.
  `make chaos` leaves out grid-changes, lockstep-grid, reboots, cube, heavy, wide, quiet, sparse, valve, soak and lasting.
- Skipped without root, privileges or namespaces: tests/cli/test_users.py, tests/cli/test_files.py:185, tests/cli/test_queries.py:170, tests/scenarios/storage_test.cpp:21 (full disks), tests/runtime/packet_size_test.cpp, tests/runtime/os_test.cpp:122, tests/fleet/values_test.cpp:76.
  Without IPv6: tests/runtime/changes_test.cpp:56. Under TSan: tests/cli/test_messages.py:121. Under all sanitizers (`no_sanitizer`): all of tests/scenarios, cli.test_relays, hosts_test, the dashboard's page test, the model and the planted bugs.
- Never run: 500 machines on the finished code; fuzzers on the last try's code; on real machines, a rolling restart or a clone that saves; the systemd units under systemd; an agent on aarch64.
- Local chaos reboots keep unsynced writes. The lockstep client missed 3 of 10 planted bugs. The Spin model leaves out changes of witnesses, moves and failed syncs.
- Source: .ci/run; tests/chaos/run; tests/chaos/PROMISES.md; journal/chaos.md; journal/other-users-and-systems.md.

## D. Leads

Seen without a script, or only read.

- Messages expired 0.4 to 1.0 s early in 4 of about 50 runs with a starved or paused agent. It may be `stalled-direction-expires-the-other` (`LinkClock::observe`, `OriginClocks::note`).
- A message that expires before it leaves teaches nothing, against K34 (`Outbound::fail_expired`). Seen once.
- Just after its machine rebooted, a subject was listed as unheard 0.6 s after it was heard (`Roster::update`).
- The holder on a third machine (K19) is missing for 0.2 s after one ends, while the answer is reliable (`Judge::keep_an_outsider`).
- At 8 MiB and 320 ids, rows that are asked about waited 6 to 9 s for a turn (`Matrix::stage`). Interest in rows may lapse for 3 s after an agent restarts (`RowInterest::name`).
- A retired worker on a written-off machine with the old file can still open, and have its messages delivered. Seen once.
- A retired sender's message that is never confirmed keeps its contact for good (`Resident::release_contact`).
- `restore` takes a line whose `newer` is set for the newest version (`SavedReader::read_line`). Step 4 of the upgrade can be read as taking the snapshot before the workers close, which would lose their last versions.
- `Failures::take` can lose failures when memory runs out in C++. `Failures::closing` and `take_lost` go by thread, not by task.
- On a file system with no journal, a retry does not redo a failed write of metadata (`CopyFile::write`). A keeper with a full disk may stall pledges (`Replication::is_recounted`).
- A damaged spill needs a new number, which a long cut may have used up (`Resident::follow_life`).
- With a small `spill_quota`, dead senders may block small messages too (`RoomGrants::kept_from`). Outcomes come at only 3,500 gaps a second from a long record (`GapArchive`).
- `is_refilling` in `RunningNode::plan_wait` may cause the storm of wake-ups of `reader-never-catches-up` in a batching agent.
- One observer's flood may crowd out other observers' asks (`AskDoors::take`). `Resolver::ask` starts a thread for each host name, against R10. `await_permit` holds off Ctrl-C and gevent for a second.
