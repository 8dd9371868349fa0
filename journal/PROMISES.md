# What the brief and the documents promised at commit 3758520
An independent reader (a model), who did not write the code, made this list. It is a record, and does not follow later changes.
The entries marked (0.5.0) are the exception. They were rewritten with [explicit settling](confirming.md), by its author.

## The brief

Word for word. B1 to B5 are its "Promises". The rest are what its other paragraphs require.

- B1. "Never overstate: any claim that P knows Q reached event k means Q really reached k in its current or an earlier incarnation."
- B2. "After a message from S is delivered, the receiver's knowledge of every process is at least what S knew when it sent it."
- B3. "An event counter that was reported is durable on local disk and is never reused after restart. Restarts start a new incarnation."
- B4. "Messages are delivered at most once and in FIFO order per channel. Anything not delivered produces an error for the sender, never a silent loss."
- B5. "Per-process memory stays under a configured bound regardless of queue length. When the bound is reached, sends are delayed or refused, and freshness answers may lag but are never wrong."
- B6. "Build a message-passing library in which every process keeps track of what it knows about every other process, and of what each peer knows in turn. Processes use it to find out who holds the freshest view of whom."
- B7. "It runs 4,000 worker processes across 500 machines, and each worker sends about 2,000 messages per second."
- B8. "Its snapshot coordinator has to pick, for any worker, the peer that holds the newest knowledge of it."
- B9. "Its health dashboard flags workers whose state nobody has heard about recently."
- B10. "On your Linux fleet, run up to 1,000 small machines with several processes each to stand in for this, and inject crashes, pauses and cuts yourselves."
- B11. "When a message arrives, the receiver must decide whether the sender knew anything newer about third parties. It must do this with bounded memory per process, even though queues may hold millions of unconsumed messages."
- B12. "Build on matrix clocks (knowledge matrices) with differential piggybacking. Each process holds a row for what every process knows about every other. Instead of the full matrix, each message carries only the entries that changed since the last send on that channel."
- B13. A failure to avoid: "A full 4,000 by 4,000 matrix is 16 million entries. Shipping or even storing it naively per channel kills throughput and memory."
- B14. A failure to avoid: "Per-channel last-sent state across 4,000 peers can grow unbounded, and deltas balloon after a long silence or a backlog of millions of queued messages."
- B15. A failure to avoid: "Reconnects, restarts and partitions break the FIFO and contiguity that delta encoding relies on. A single lost or reordered delta silently corrupts knowledge."
- B16. "Write the system itself in C++, even if another language would be faster. Clients, tests, tools and the existing software that it builds on may use any language."

## The documents

A source is `[file: heading]`, or `[file: symbol]` for code. `README.md` and `CHANGELOG.md` are at the root. Other `.md` files are in `docs/`.
`.hpp` and `.h` files are in `include/hearsay/`. `.py` files are in `python/hearsay/`. A number after `promises.md` is the promise of that number.
The promises of `promises.md` hold "whatever is killed, paused, cut off or restarted", within their stated limits.

### K. Knowledge and answers

- K1. If an answer says that P knows event k of Q, then Q really reached k, and the named incarnation of P really knew it. It may lag or be empty. [promises.md: 1]
- K2. An answer about silence or holders is right, or says that it is not reliable. [promises.md: 1, 7]
- K3. When `receive` or `try_receive` returns a message, the receiver's `knows(q)` is, for every q, at least the sender's when it sent. What the sender learnt from a query counts. [promises.md: 2; worker.hpp: try_receive]
- K4. Within an incarnation, a worker's `knows(q)` never falls. [promises.md: 2; observer.hpp: knows]
- K5. Knowledge is merged when a message arrives, before its payload is queued. So unread messages count, and a backlog holds no clocks. [promises.md: 1; algorithm.md: Invariants; how-it-works.md: A message]
- K6. A new incarnation on the same machine starts with its predecessor's row, unless the machine has rebooted. [promises.md: 1]
- K7. A row rises only by its worker's own events, by a message that arrives for it, or by its own query. What a worker learns from a question becomes its own knowledge. [algorithm.md: Invariants; promises.md: 2; api.md: Questions]
- K8. `knows(p, q)` gives the newest event of q that I know p knows, and which incarnation of p knew it. The incarnation is 0 if nothing is known. A machine's copy of a row is at most that row. [api.md: Questions; answers.hpp: Claim; algorithm.md: Invariants]
- K9. With up to 64 worker ids, changed rows go ahead of each message while the byte budget lasts. Otherwise they come in the background. [promises.md: 2]
- K10. With default bounds a machine holds every row of about 1,000 workers, 730 different rows at 4,000, and 200 at 8,000. Rows that are asked about come first. [promises.md: 2]
- K11. `knows(p, q)` and `known_by` have an `age`: the answer has all that the workers knew that long ago. A row that has lost its room has an unknown age. [api.md: How old a row is]
- K12. Asking keeps a row fresh for 10 s: within 1 s under any traffic, and about 0.3 s while only a few dozen are asked about. [api.md: How old a row is; answers.hpp: Claim]
- K13. When more rows are asked about than fit the memory or 1 MiB a second, each gets its turn. [api.md: How old a row is; CHANGELOG.md: Fixed]
- K14. `known_by(group, q)`: every member knows at least `least`. `most` is the best known. `lagging` has those below it, furthest behind first. `age` is the greatest of the rows'. [answers.hpp: KnownBy]
- K15. An observer's `knows(q)` is the newest that any worker has claimed. [observer.hpp: knows]
- K16. `freshest(q).holders` names who knows q's newest stamp, by stamp. A tie goes to the last reader. It is empty if none is known. A ranking has at most 4 entries. [answers.hpp: Freshest, Ranking; api.md: Questions]
- K17. `freshest` leaves out q, the asker, those in `exclude`, and holders that are silent or have restarted. [observer.hpp: freshest; answers.hpp: FreshestOptions]
- K18. `readers` ranks by the send count of the message read, over all of q's channels. `lost_reader` names who read a later one but has gone silent or restarted; its incarnation is 0 if none. [answers.hpp: Freshest]
- K19. The holders include one that is off the subject's machine and the winner's, if there is one. [answers.hpp: Ranking; promises.md: Not promised]
- K20. `freshest_all` gives the same for every worker, in order of id. [observer.hpp: freshest_all]
- K21. This machine has all that an entry's machine had claimed `feed_age` ago. From 1 s on the entry is `behind`. `machines_behind` counts machines that are heard but that late. [api.md: Holders and keepers; answers.hpp: Holder]
- K22. `freshest` is not reliable for a second after the best holder was lost, unless an equal one is named. [api.md: Holders and keepers]
- K23. Above 256 worker ids, a question makes its machine take every claim for 10 s. In the first 0.2 s an answer about a busy worker is at most 0.8 s old, or 3 s for a row, and says so. [api.md: Holders and keepers; CHANGELOG.md: Changed]
- K24. After a death, half a second is enough for the last messages to be read and their claims to spread. [state.md: Keep it yourself]
- K25. `previous_incarnation` asks about the newest incarnation before the current one, and `incarnation` about exactly that one. `earlier` is the next that can be asked about, or 0. [api.md: Holders and keepers; answers.hpp: FreshestOptions]
- K26. Holders and readers are kept for three incarnations: the two newest that another worker has learnt of, and the one before. That one does not give way to a successor that lived for less time than it, and under a minute. [api.md: Holders and keepers]
- K27. `coverage.reliable` is false while this machine's agent is down, stalled for 250 ms or only just back, or has heard under half of the machines in 0.7 s. Trouble elsewhere marks only its own entries, except in `freshest`. [api.md: Questions; answers.hpp: Coverage]
- K28. `machines_heard` counts those heard within the last second, this one included. `agent_age` is the time since the agent last updated the answers. [answers.hpp: Coverage]
- K29. Each message's `news` says whether its sender knew more of third parties than the receiver, and of how many. [api.md: News; worker.hpp: News]
- K30. An `exact` message carried the sender's own row, no more and no less. [worker.hpp: News; glossary.md]
- K31. `news.entries` has, in order of id, those named at `open` that the sender knew more of, with the receiver's stamp just before and after arrival. `news_about_all` covers later members too. [worker.hpp: News, WorkerOptions]
- K32. Entries are queued with the payload, and name each rise once, through any restart of an agent. [api.md: News]
- K33. `entries_cut` is set when a rise goes unnamed. Entries take 11 to 24 bytes each, and have what the payload leaves of `max_message_bytes`, and up to a tenth more. [worker.hpp: News; api.md: News]
- K34. The knowledge of a message that expires or is purged arrives all the same. [api.md: Messages that expire]
- K35. Questions read shared memory and never wait. Only `fetch` and `snapshot` wait for the agent or the network. [api.md: Questions; observer.hpp]
- K36. An id that is not in the fleet gives an empty answer. `find` fails with `unknown_worker`. `members` lists workers that are not retired, in order of id, and follows the fleet file. [observer.hpp: Queries]
- K37. A late, repeated or dropped update makes an answer lag, never overstate. A difference out of order is caught before anything changes. The session then starts again, and unaccepted messages are sent again. [algorithm.md: The matrix, What they assume about order]
- K38. A message carries nothing if its sender's row is unchanged on that channel, and otherwise a list or a difference. No machine keeps a reference for each other machine. Above 320 bytes a message it carries none. [how-it-works.md: Knowledge; algorithm.md: The differences]

### N. Numbers and incarnations

- N1. Each start of a worker is a new incarnation, whose stamps are above all of its earlier ones. That holds after a power loss, and with an old, empty or cloned disk. [promises.md: 3]
- N2. No incarnation is shown to anyone until its era is synced on the local disk and at a majority of the witnesses. [promises.md: 3; formats/disk.md: The incarnation record]
- N3. A witness and its clone get different numbers, even on the two sides of a cut. [promises.md: 3]
- N4. Two copies that share no witness, and boot within 160 ms by their clocks, give equal starts at most once in 524,288 times. Multiply by `n` for a witness with `n` fellows. [promises.md: 3]
- N5. A worker that moves gets higher numbers, with no word from its old machine. [formats/disk.md: Incarnation numbers]
- N6. Events count from 1 in each incarnation, and opening is the first. Stamps order by incarnation, then event. Incarnation 0 means nothing known, and is below every real stamp. [types.hpp: Stamp]
- N7. `tick` always records a new event. [worker.hpp: tick]
- N8. Sends and receives in one `event_resolution` share an event. At 0 each is its own. [configuration.md: Settings]
- N9. Unset, the resolution is 0 up to 256 workers and 100 ms above. There it doubles for the whole fleet, up to 400 ms, while differences exceed 48 bytes a message. It halves after 3 s without need. A set value stays fixed. [configuration.md: Settings; algorithm.md: The differences]
- N10. A running worker never waits for the disk to number an event. [formats/disk.md: Incarnation numbers]
- N11. Workers can restart during a cut. So can the agent, while its shared memory survives. [how-it-works.md: Starting]
- N12. A machine that boots waits for a majority of the witnesses, and a few seconds for a neighbour that does not answer. Running agents carry on without that majority. [configuration.md: The fleet file; operations.md: Stopping a machine]
- N13. A second copy of a machine is refused while the first is heard. If both ran across a cut, the one with the lower numbers stops, as `superseded` (exit 8). [how-it-works.md: Starting; operations.md: Stopping a machine]
- N14. The incarnation record is written anew, synced, renamed and its folder synced, before an era is used or vouched for. [formats/disk.md: The incarnation record]
- N15. A missing record is an empty disk. A damaged one, or another fleet's, gives a warning and is an empty disk. A later format fails with `incompatible`. [formats/disk.md: The incarnation record]
- N16. A record that cannot be read, or stored for the first era, fails with `io`. A later failure to store gives a warning, and the agent vouches for nothing new until a store succeeds. [formats/disk.md: The incarnation record]
- N17. The record, the `copies` blocks and the spilled letters have the layouts given. An incarnation is 10 bits of moves, 38 of era and 16 of offset. `state.lock` is locked while an agent uses the folder. [formats/disk.md: all]
- N18. Sender and receiver see the same `MessageId`. Its number counts from 1 on each channel and sender incarnation. `send_count` counts from 1 over all channels. `stamp` is the sender's event for that send. [types.hpp: MessageId; worker.hpp: Message]

### M. Messages and outcomes

The timeout is `delivery_timeout`, 5 s by default. "told" is the heading "What a sender is told".

- M1. A channel's messages arrive at most once and in order, across any resend, relay or restart of a session. [promises.md: 4; algorithm.md: Invariants]
- M2. Each accepted message ends in exactly one outcome, which its sender can read. [promises.md: 4]
- M3. `delivered` means that the receiving program got it from `receive`, and then confirmed it. [promises.md: 4]
- M4. `not_delivered` means that it never was delivered and never will be. It is safe to send again. [promises.md: top, 4]
- M5. An `unknown` message that does arrive comes once and in order. [promises.md: 4]
- M6. A message whose confirmation has reached the sender's agent is `delivered`, whatever happens later. [promises.md: told]
- M7. Receiver not running: the message waits. It is `not_delivered` if no incarnation starts within the timeout. [promises.md: told]
- M8. Receiver slow or paused: no failure, however long. Its queue grows to `spill_quota`, and then sends to it wait or are refused. [promises.md: told]
- M9. Expired or purged before it is received: `not_delivered`, once the channel's earlier messages have outcomes, also while the receiver is paused. [promises.md: told; api.md: Messages that expire]
- M10. (0.5.0) Receiver crashes or closes: confirmed is `delivered` unless an earlier message was unsettled, any other that was received is `unknown`, and queued is `not_delivered`. Later messages wait for its successor. [promises.md: told]
- M11. After `stop_receiving`, queued messages can still be delivered. Later ones wait for the successor, and are `not_delivered` after the timeout. `receive` fails with `empty` once the agent has seen the stop and the queue is drained. [promises.md: told; worker.hpp: stop_receiving, receive]
- M12. Receiver's disk full: no failure. Sends to it wait or are refused sooner. [promises.md: told]
- M13. Receiver's disk hangs: no failure. Spilled messages wait, with their true age, and `why` names the disk. [promises.md: told]
- M14. Spilled queue damaged or lost: what is unread a second after that is noticed is `not_delivered`. Missing or short files are noticed within a second, and wrong, stale or misplaced bytes when read. The receiver carries on. [promises.md: told; formats/disk.md: Spilled queues]
- M15. A relay fails, a link breaks, or a cut or a restart of the receiver's agent ends within the timeout: no failure. Messages are sent again, and queues survive, spill included. [promises.md: told; README.md: Limits]
- M16. Receiver's machine cut off, paused or without its agent for longer: messages that left are `unknown`, and those that never left are `not_delivered`. [promises.md: told]
- M17. Receiver's machine reboots, or the receiver is moved or retired while open: messages that left are `unknown`. Later ones wait for its successor. [promises.md: told]
- M18. Sender's agent down: no outcome until it is back. Sends succeed while the send buffer has room, and move again afterwards. [promises.md: told; worker.hpp: Worker]
- M19. (0.5.0) Sender crashes: its agent still delivers its messages, ahead of its successor's. The successor is told of the failures that were not dismissed. [promises.md: told]
- M20. Sender's `close` times out: messages under way are `unknown`. Its agent still tries to deliver them. [promises.md: told]
- M21. (0.5.0) `earlier_outcomes_lost()` is true after the sender's machine boots, after a move, on a first start, and when over 512 failed ranges (16 in a compact mailbox) were undismissed at once, unless each was then dismissed just once. [promises.md: told; worker.hpp: earlier_outcomes_lost]
- M22. (0.5.0) It stays true for each successor, until one calls `dismiss_lost_outcomes`. [worker.hpp: earlier_outcomes_lost]
- M23. `outcomes` reports each range once, and a channel's in order of id. It works after `close`. [worker.hpp: outcomes; promises.md: told]
- M24. (0.5.0) Each incarnation is told of a failure once, until any thread passes that very range to `dismiss`. That works after `close` too, until the successor opens. [worker.hpp: outcomes, dismiss]
- M25. (0.5.0) No other call dismisses anything, so a tool that borrows a name leaves what it inherits to the next incarnation. [api.md: Confirming and outcomes]
- M26. A range of this incarnation has that incarnation at both ends. An inherited range is always a failure, covers all that was sent between its ends, and does not cover a clone's messages. [worker.hpp: Outcome; CHANGELOG.md: Fixed]
- M27. A channel with too many unread failures refuses sends with `outcomes_unread`, until `outcomes` is called. [api.md: Confirming and outcomes, Errors]
- M28. A worker keeps 512 failures of expiring messages unread, or 16 in a compact mailbox. Past that, sends on those channels, `flush` and `close` fail with `outcomes_unread`. [api.md: Messages that expire]
- M29. (0.5.0) Only `confirm` gives `delivered`. A message that is rejected, or is unsettled when its worker ends, is `unknown`. Any thread may settle any message, and the first settlement counts. `reject()` rejects all that are unsettled. Under the default, `Confirm::one_at_a_time`, a receive fails with `unsettled` while one is. [api.md: Confirming and outcomes]
- M30. (0.5.0) Under `Confirm::manual`, `confirm` covers the channel's earlier messages, except rejected ones. Otherwise it covers just the one. The sender hears once earlier ones are settled too. [worker.hpp: Confirm, confirm]
- M31. (0.5.0) A worker tracks 4,096 stretches of 512 messages in about 1 MiB. Past that it merges them. A merged stretch ends once each message was settled exactly once, a `manual` confirm covers it, or `reject()` makes it all `unknown`. [api.md: Confirming and outcomes]
- M32. (0.5.0) `confirm` and `reject` fail with `invalid_argument` if the id is past the last message received on its channel. `reject` waits only for a full log, and for at most a second in all. After that, confirmed messages between rejections may be `unknown` too. [worker.hpp: confirm, reject]
- M33. A send copies the payload. A refused message uses no id. Without room, `try_send` gives `no_room`, and `send` waits and then gives `timed_out`. [worker.hpp: try_send, send]
- M34. Payloads from empty to `max_message_bytes` (1 MiB by default) are allowed. A larger one gives `too_large`, and an unknown or retired peer `unknown_worker`. A worker may send to itself. [worker.hpp: max_message_bytes, try_send; api.md: Errors]
- M35. `send_to_all` keeps the payload once, and gives an id or a refusal for each peer, in their order. By default it does not wait. With a deadline, channels with room do not wait for the others. [worker.hpp: send_to_all]
- M36. A message is never handed over after its `expires`. Clocks need not agree. On another machine it may expire early only by the way's delay, a few milliseconds a hop and a thousandth of its life. [api.md: Messages that expire; worker.hpp: SendOptions]
- M37. An expiry over 30 days away gives `invalid_argument`. Without a fault, expiry never gives `unknown`. [worker.hpp: SendOptions; CHANGELOG.md: Fixed]
- M38. `flush` waits until every message sent before it has an outcome. It fails with `timed_out`, or with `undelivered` if a message of this incarnation has failed. [worker.hpp: flush; api.md: Sending and receiving]
- M39. `flush_first(count)` does the same for the first `count` messages, and does not wait for later ones. [worker.hpp: flush_first]
- M40. Agent or worker may be killed at any point. Shared memory stays valid, and the successor carries on. [how-it-works.md: top; algorithm.md: Invariants]
- M41. Messages to a receiver that has ended get an outcome, even if its record of gaps had gone to disk. [CHANGELOG.md: Fixed]

### R. Memory, disk and other bounds

- R1. A worker stays under `worker_memory` (32 MiB by default), shared mappings included, whatever the queue lengths, the unread outcomes or the length of a cut. [promises.md: 5]
- R2. An agent stays under `agent_memory` (256 MiB by default) in the same way. [promises.md: 5]
- R3. At the bound, sends wait or are refused, and other workers' rows may lag. K1 to K4 never give way. [promises.md: 5]
- R4. The worker's bound also holds with many unconfirmed messages, and while the fleet grows. The spare memory of a burst is given back, even if it keeps sending. [CHANGELOG.md: Fixed]
- R5. On disk, a queue stays within `spill_quota` (8 GiB by default), give or take a block. A message takes 64 bytes beyond its payload, which is padded to 8. [promises.md: 5; operations.md: Sizing; formats/disk.md: Spilled queues]
- R6. Spilling pauses if it would leave under 64 MiB free. Read spill is freed every 32 MiB, and before a write that would pass the quota. Spill files are removed after a reboot. [formats/disk.md: Spilled queues]
- R7. A retired id costs about 1.8 KB in every worker. Where the view does not fit `worker_memory`, a worker maps a part at a time. [promises.md: 5]
- R8. A tmpfs with `agent_memory` free is enough for `run_dir`. While it is full, a burst or a larger fleet file is refused. Workers and askers do not crash, and an agent can restart. [operations.md: Sizing; CHANGELOG.md: Fixed]
- R9. `state_dir` needs `spill_quota` for each worker, 64 MiB more, and room for published state. [operations.md: Sizing]
- R10. With default bounds a worker runs under `ulimit -v` of 128 MiB, and an agent under 600 MiB plus 50 for each worker. [operations.md: Sizing]
- R11. An agent needs three descriptors for each local worker and one for each link. [operations.md: Sizing]
- R12. With the defaults, about 30 workers fit a machine of a small fleet. The send buffer grows to at most 128 MiB, only in a burst. One channel may fill half of it. [operations.md: Sizing]
- R13. Bounds with no room for full mailboxes give compact ones, which keep about two of the largest messages in memory. A mailbox keeps its size until the run folder is removed. [operations.md: Sizing]
- R14. A machine keeps up to four versions each of about three times its own workers, and one group being written. That is about 7 MiB with 8 workers and 64 KiB states. The file is cut short when over half of it is free at the end. [operations.md: Published state; formats/disk.md: Published state]
- R15. Worker ids go up to 32,767 and machine ids to 4,095. A machine has up to 1,024 workers at a time. A worker moves up to 1,023 times. [configuration.md: The fleet file; README.md: Limits]
- R16. Past about 16,000 unreported gaps of a queue, the agent keeps them on disk, at about two bytes each. [formats/disk.md: Gaps]
- R17. A `Watch` holds no memory of its own. A snapshot asks for more only while it is read. [observer.hpp: Watch; state.hpp: StateStream]

### O. Overload and isolation

- O1. A slow, stopped or dead worker holds up only its own channels. [promises.md: 6; how-it-works.md: Overload]
- O2. A queue whose reader does not keep up grows by about 200 MB a second at most. While the reader keeps up, nothing spills. [promises.md: 6; how-it-works.md: Overload]
- O3. Each stuck channel takes at most half of the send buffer that the others left. The last sixteenth is kept for idle channels. [promises.md: 6]
- O4. An idle channel takes a message of 200 bytes however many others are stuck. Without room for its blocks, that holds for at least 70 stuck channels, and 300 at the default `max_message_bytes`. [promises.md: 6]
- O5. With too little network or CPU, sends wait or are refused, and no message is lost. Every sender gets a share. All is normal again once the waiting messages have gone. [promises.md: 7]
- O6. Senders to one receiver take turns, and so do the channels between two machines. On a shared link, each pair of machines gets about the same number of bytes. [promises.md: 7]
- O7. For a running receiver, `delivery_timeout` counts only while no route leads to its machine. A link counts while any bytes pass each way, however few or late. [promises.md: 7]
- O8. A link is down after 0.4 s with no bytes, or up to 3.8 s if it has lately lost packets. The fleet routes round it, and it is dialled again. [promises.md: 7; how-it-works.md: Links]
- O9. Long, narrow or suddenly slow links neither fail nor stall messages. A large message on a narrow link gets no running worker listed. Publishers do not starve large messages. [CHANGELOG.md: Fixed; how-it-works.md: Overload]
- O10. A slow client does not hold up others' fetches. A user who may only ask cannot hold up the agent. [CHANGELOG.md: Fixed]
- O11. `agent_cpu` lengthens slots until the agent uses that share of a core. It refuses no message. [operations.md: CPU]
- O12. The agent raises itself to nice -10 if it may. It heeds idle time, stolen time and every CPU quota of its control groups. A throttled machine is not slow long after a surge. [operations.md: CPU; CHANGELOG.md: Fixed]
- O13. Under 75% busy with a core idle, it sends at once or in slots from 0.1 ms, with up to 63 links. Busier, it sends 1,500 frames a second for each core and 5,000 at most. Starved, its slots reach about 13 ms, and it sheds rows first. [operations.md: CPU]
- O14. Senders to a reader that is behind, on a machine with no CPU left, gather for at most 400 ms. A session resumes after a cut in at most 4 s. [how-it-works.md: Overload, Links]
- O15. Without faults a route has 1 hop up to 16 machines, 2 up to 64, 3 up to 512, and 4 above. A zone's traffic stays in it, unless that would more than double the layers. [how-it-works.md: Routes]
- O16. In a fleet of up to 16 machines, an outcome that nobody waits or polls for comes at most about 25 ms later. In a light fleet without relays, one that is waited for goes within 1 ms. [CHANGELOG.md: Changed; how-it-works.md: A message]
- O17. There is no master. While a third of the machines lose power and come back, the others lose nothing. [README.md: top, Figures]
- O18. 4,000 workers on 500 two-core machines carry 8 million messages a second with none lost, with TLS on, while each saves 4 KiB of state a second. [README.md: Figures]

### S. Saved state, fetch, snapshot and keepers

- S1. Once `wait_for_copies` has succeeded, that version or a later one survives the loss of any two disks. [promises.md: 8]
- S2. It also survives a power loss of every machine. [promises.md: 8]
- S3. It also survives any change that `fleet check --after` and `--safe-to-stop` allow, short of retiring the worker. Copies follow a worker that moves. [promises.md: 8; state.md: Let the agents keep it]
- S4. A fetch returns that version or a later one, or says that it may be out of reach. [promises.md: 8]
- S5. `empty` means that no saved version exists. `out_of_reach` means that none was found but a saved one may exist. [promises.md: 8; state.md: Let the agents keep it]
- S6. `fetch` returns one whole version that was published, with the stamp that `publish` returned, whether the worker runs or not. [promises.md: Kept state; state.hpp: State; observer.hpp: fetch]
- S7. If the worker's machine is in reach, a fetch gives the last version published before the call. [state.md: Let the agents keep it]
- S8. A known `newer` is a later version that exists and could not be had. `out_of_reach` beside a state says that a later one may be saved elsewhere. [state.md: Let the agents keep it]
- S9. An answer is out of reach only if the worker's machine cannot give it, and either half of the machines are away, or three are away, not caught up, or unable to rule out a clone. A retired machine counts until its copies are remade or it is written off. [state.md: Let the agents keep it]
- S10. A machine that hears no majority always sets `out_of_reach`, even for its own workers. [promises.md: Kept state; CHANGELOG.md: Upgrading to 0.3.0]
- S11. No backlog delays a fetch. A machine that has just died delays it by a second. [state.md: Let the agents keep it]
- S12. `fetch` fails with `empty`, `out_of_reach`, `timed_out`, `unknown_worker`, `no_agent`, `forked` or `io`. [observer.hpp: fetch]
- S13. `source` is the machine whose copy it is. `copies` and `kept_on` are the machines in reach that are known to keep it. `size` is right without bytes too. [state.hpp: State]
- S14. `publish` never waits. It fails with `too_large` over `max_state_bytes` (64 KiB by default), and with `bad_config` if the bounds have no room for it. [worker.hpp: publish; api.md: Errors]
- S15. `wait_for_copies` succeeds only when that version or a later one is synced on three machines, or all of a smaller fleet. It fails with `timed_out`, or `invalid_argument` if this incarnation has not published so far. [worker.hpp: wait_for_copies]
- S16. Saving takes a round trip and a sync. Of a publisher that outruns network or disks, the latest version is saved. [state.md: Let the agents keep it]
- S17. The copies are on the worker's machine and two others, in other zones where there are any. A fleet of one or two has a copy on each. [state.md: Let the agents keep it; promises.md: Kept state]
- S18. A new incarnation's first version becomes the newest. The last version of each of the last four incarnations that published can be fetched by `incarnation`. [state.md: Let the agents keep it; state.hpp: FetchOptions]
- S19. A version's stamp is above the worker's earlier events and versions, and below its next `tick`. At a resolution of 0 it is an event. Above 0 only the 257th in a row is, and a fetch does not raise `knows(q)`. [state.md: What names a version]
- S20. A snapshot has an entry for every worker asked for, or all that are not retired. One with no version has an unknown `stamp`, and `out_of_reach` if one may exist. [state.md: Let the agents keep it; state.hpp: SnapshotOptions]
- S21. A snapshot's `next` gives nothing once each worker has had its turn. It times out at the earlier of the two deadlines, and may then be called again. `with_bytes = false` gives stamp, size and machines. [state.hpp: StateStream, SnapshotOptions]
- S22. When a machine has been unheard for a second, its copies are made again elsewhere. They move back when it returns. [operations.md: Published state]
- S23. Each agent reads one copy back every second, and replaces a damaged one. A disk that is full, fails or takes a second over a write is passed over. [operations.md: Published state]
- S24. A `copies` file that is missing, removed or cut short is made again and refilled. A block that is damaged, unreadable or another fleet's is free, and its version is fetched again. [formats/disk.md: Published state]
- S25. A block of a later format fails the agent with `incompatible`. A newest version over `max_state_bytes` fails it with `bad_config`. [formats/disk.md: Published state]
- S26. A failed write or sync is logged, counts for nothing, and is tried again every half second. Older blocks are freed only after the newer version is synced. [formats/disk.md: Published state]
- S27. A machine that starts gets back what its disk may have lost, however many others stay away, if machines stop one at a time on `--safe-to-stop`. So does one that crashed once the others had been gone a second or two (11 s among 500). [operations.md: Published state]
- S28. Agents may restart at any time, and together, with no harm to saved state. [operations.md: Published state]
- S29. After a boot, a machine saves and keeps nothing until over half of the other machines have that boot on disk. Those never started are left out. A moved worker waits until half of the machines have its fleet file. [operations.md: Published state]
- S30. Retiring a worker deletes its state. A retired machine hands its copies on first. [operations.md: Published state]
- S31. A keeper that `freshest` names did hold that stamp in the incarnation named, and the subject did reach it. [promises.md: Kept state]
- S32. It still held it `feed_age` ago or later. That is under 1 s unless it is `behind`, and under 2 s in a reliable answer. From 2 s on it is left out, unless it is the best, and then the answer is not reliable. [promises.md: Kept state; api.md: Holders and keepers]
- S33. Keepers rank by the stamp held, best first, over all incarnations unless `incarnation` is set. Silent ones are left out, and the asker is not. `age` counts from `hold`. [state.md: Keep it yourself; answers.hpp: Freshest]
- S34. One of the four keepers named is off the subject's machine and the winner's, if there is one. [state.md: Keep it yourself]
- S35. Each `hold` replaces the last about that subject. It ends with the keeper's incarnation, or with an unknown stamp. [state.md: Keep it yourself; worker.hpp: hold]
- S36. `hold` fails with `unknown_worker`, or with `invalid_argument` for oneself or a stamp above `knows(q)` that cannot be a published version. The margin is 256, and none at a resolution of 0. [worker.hpp: hold; state.md: Keep it yourself]
- S37. A held stamp that q did not reach is dropped, and never shown. One that cannot be checked comes last with no stamp, and an answer that it might have won is not reliable. [state.md: Keep it yourself; answers.hpp: Freshest]
- S38. Where states share a stamp, the later ranks higher if `hold` comes before the next receive from q. [state.md: Keep it yourself]
- S39. `freshest` is not reliable while a subject has had over six keepers and all the better ones were just lost or are excluded. No keeper stays missing after more than six came and went. [api.md: Holders and keepers; CHANGELOG.md: Fixed]

### L. Silence, health and ages

- L1. No age looks short. Ages are on the asker's clock and count a suspend. An unknown one is `kUnknownAge`, the longest of all. [promises.md: 1; api.md: Questions; answers.hpp: top]
- L2. No running worker is blamed. `crashed`, `closed` and `stalled` are what its own agent saw, as of `report_age` ago. [promises.md: 1; answers.hpp: Cause]
- L3. Ages from other machines are too long by at most a link's delay and 1 ms for each hop. `unheard_for` may add a message's time on its way, or 0.8 s where only a query taught the event. [promises.md: Not promised]
- L4. A worker shows life by calling the library or waiting in it, from any thread. [api.md: Silence]
- L5. After `busy_for(span)` it counts as alive for that long, but a crash shows at once. Each call replaces the last, and 0 ends it. A span outside 0 to 24 h gives `invalid_argument`. [worker.hpp: busy_for]
- L6. A reliable `silent(t)` lists, in order of id, every worker that has shown no life for `t` or never started, except excused ones. [api.md: Silence; observer.hpp: silent]
- L7. `crashed` means ended without `close`, and `closed` with it. Both are listed at once. `never_started` means that its machine is heard and has not seen it open since booting. [api.md: Silence; answers.hpp: Cause]
- L8. `stalled` means that its process exists but makes no calls, and that its agent watched this for 0.6 s while running itself. For `t` under 1 s that is `t` less 0.4 s, and at least 250 ms. [api.md: Silence]
- L9. `machine_unheard` means only that its agent has not vouched for it in time. A cut-off asker lists the others so, and is not reliable. [api.md: Silence; answers.hpp: Silent]
- L10. Signs of life arrive within 350 ms plus the network's delay. With `t` and `silence_threshold` at 500 ms or more, a pause of 300 ms is not listed. [api.md: Silence]
- L11. `silent(t, Silence::state)` lists workers of which, for `t`, no other worker learnt a new event or accepted a new message, and no version was saved. Its own agent judges, about 0.2 s later, and waits for messages in flight to a machine in reach. [api.md: Silence]
- L12. If that agent has been unheard for a second, the worker is listed, as `machine_unheard`, once `unheard_for` reaches `t`. A worker that has moved, or was only just heard, is not listed. [api.md: Silence; answers.hpp: Silence; CHANGELOG.md: Fixed]
- L13. While this machine's agent is down or catching up, silence is judged as of the last moment that it listened. [answers.hpp: Silent]
- L14. `presence(q)` judges by `silence_threshold` (1 s by default). It gives the newest incarnation heard of, restarts since its machine booted, and unread messages as last reported. [observer.hpp: presence; answers.hpp: Presence]
- L15. An optional worker is excused while it has closed or no start is reported, even if its machine is off or has rebooted. One that crashes, stalls or is lost with its machine is silent. Messages to it wait and fail as usual. [configuration.md: Optional workers; CHANGELOG.md: Fixed]
- L16. A flag evicts nobody, and a flagged worker may come back. [promises.md: Not promised]
- L17. A watch gives each change from when it was made: `started`, `restarted`, `came_back`, `went_silent` (at the threshold, or at once on a close or crash), and `closed` for optional workers. Lost changes give `missed`. [answers.hpp: Change; observer.hpp: Watch]
- L18. After a hypervisor's pause, once a machine hears a neighbour that was not paused, its agent logs a warning and adds the missed time to every age, timeout and expiry. That holds across a restart of the agent. [api.md: Paused machines; promises.md: Not promised]
- L19. `health()` covers the whole fleet, and each agent reports about once a second. Backlogs, crash loops and busy workers are in order of id, and slow entries in order of receiver. [health.hpp: top, Health]
- L20. A backlog is listed once its oldest message has waited a second, with up to 3 feeders, the most first. Its trend is over 3 s, or up to a minute if slow, and unknown after 3 s without a report. [monitoring.md: Health; health.hpp: Backlog]
- L21. A crash loop is three crashes in a row, each within five minutes of the last, since its machine booted. It ends after five minutes without one. [monitoring.md: Health]
- L22. Slow messages are listed when one cause has held up 1% of a worker's or machine's messages for over 250 ms each, for two seconds. They stay listed for up to ten. [monitoring.md: Health; health.hpp: Slowness]
- L23. Each agent times about 40 messages a second, and names the longest wait: `reader`, `room`, `window`, `route` or `starved_machine`. The time on the way errs long, by its least delay and about 2 ms a link. [monitoring.md: Slow messages]
- L24. A slow entry's `machine` is the starved one, the senders' for a window or route, and otherwise the receiver's. [health.hpp: Slowness]
- L25. The history has the last 2,048 incidents heard of since this machine booted, newest first. Repeats within ten minutes are one, counted in `times`. It includes crashes while its own agent was down. [monitoring.md: Health; health.hpp: Incident; CHANGELOG.md: Fixed]
- L26. An incident's time is when its agent saw a crash, the last sign of life for a stall or a lost machine, and otherwise when the news came. [monitoring.md: Health]
- L27. `status()` is refreshed four times a second. It lists at most 64 stuck channels, each once, totals for each obstacle however many there are, and at most 256 fed backlogs. An unknown metric reads 0. [status.hpp: Status; CHANGELOG.md: Fixed]
- L28. A restart of an agent, even on a slow disk, gets no running worker listed, and no new worker called `crashed`. [CHANGELOG.md: Fixed]

### C. C++ client

- C1. `Worker::open` starts a new incarnation, and waits 10 s for the agent by default. It fails with `bad_config`, `unknown_worker`, `name_in_use`, `no_agent`, `incompatible` or `io`. [worker.hpp: open; api.md: top]
- C2. Only one handle can have a worker or an agent open. Another gets `name_in_use`. [api.md: Errors]
- C3. After `open`, a stopped agent is no error: messages wait for it. [api.md: top; worker.hpp: Worker]
- C4. An `Observer` needs no name or local worker, and outlives restarts of the agent. It opens once the agent's process is up, even while that waits for witnesses. By default it reads the first running agent of this host. [observer.hpp: Observer]
- C5. `Observer::open` fails with `bad_config`, `invalid_argument`, `no_agent`, `incompatible` or `io`. [observer.hpp: Observer]
- C6. (0.5.0) A payload and its `news.entries` are valid until the next receive, or until the worker is destroyed. Settling, closing and a receive that fails with `unsettled` leave them intact. [worker.hpp: Message, News, try_receive]
- C7. Every call is safe from any thread. A `Watch`, a snapshot and receiving are for one thread at a time. [api.md: Threads, signals and fork; state.hpp: StateStream]
- C8. Workers and observers start no threads and handle no signals. [api.md: Threads, signals and fork]
- C9. `close` wakes all waiting threads, flushes, and ends the incarnation whatever the result. `outcomes` then has every unreported range. Unread messages fail back. [worker.hpp: close]
- C10. (0.5.0) `close` confirms nothing. It waits up to a second, within its deadline, for unsettled messages. Any that are left are `unknown`, and it fails with `unsettled` after ending the incarnation. [worker.hpp: close]
- C11. (0.5.0) After `begin_close`, only `flush_first`, `fd`, `close`, the queries and the calls on outcomes work. It waits for nothing. [stepwise.hpp: begin_close]
- C12. Destroying a worker without `close` is a crash. It confirms nothing and waits for nothing. Accepted messages are still delivered. [worker.hpp: ~Worker]
- C13. In a forked child, calls fail with `forked`, answers are empty and `fd()` is -1. The child may destroy the handle or open another worker, and never keeps the parent's name in use. [api.md: Threads, signals and fork; worker.hpp: Worker]
- C14. Calls fail with `closed` after `close`, and with `evicted` once the worker is moved or retired or its shared memory is removed. [worker.hpp: Worker; api.md: Errors]
- C15. `retryable()` is true just for `empty`, `no_room`, `outcomes_unread`, `timed_out`, `no_agent`, `name_in_use` and `out_of_reach`. `message()` is one sentence. `bad_config` has the line and cause, and `io` the path and cause. [types.hpp: Errc, Error]
- C16. `fd(interest)` is level-triggered, always the same descriptor, and follows the interest last given. The call that finds nothing clears it. [worker.hpp: fd]
- C17. (0.5.0) It is readable for `kMessages` (a message, or a large one to free), `kOutcomes` (a range), `kRoom` (room freed since a refusal) and `kFlush` (a timed-out `flush_first` can finish). [worker.hpp: Interest]
- C18. It also turns readable every 100 ms when idle, and stays so after `close` or an eviction. A loop on it never spins. [api.md: In your own event loop, Timing]
- C19. `Watch::fd()` is readable within 50 ms of a change. A `Watch` may outlive its handle. `next` fails with `timed_out`. [observer.hpp: Watch]
- C20. (0.5.0) `wait_for_message` takes nothing, and a signal handler ends its wait. `try_receive` fails with `empty`, and `receive` with `timed_out`. [stepwise.hpp: wait_for_message; worker.hpp: try_receive, receive]
- C21. A call never times out early. On a busy machine, a deadline within 2 ms of the last timeout ends at most 0.8 ms late, or 6.4 ms while wake-ups are rationed. [api.md: Timing]
- C22. A message ends a wait, unless the deadline is within half a slot, or within two slots and 3.2 ms where CPU is short. While wake-ups are rationed, an ordinary one may do so up to 12.8 ms later. `receive` spins for at most 0.8 ms. [api.md: Timing]
- C23. (0.5.0) Sending, receiving, confirming, `knows` and fast refusals allocate nothing, except once after the fleet grows and as more messages are unsettled at once. `knows(p, q)` makes one system call for each row in 3 s. [api.md: Threads, signals and fork; types.hpp: Error]
- C24. `stats()` counts sent, received and refused messages, unread ones with those on disk, the send buffer, and all that the process maps. [worker.hpp: Stats]
- C25. `Agent::start` returns once the agent listens. It fails with `bad_config`, `invalid_argument`, `name_in_use`, `incompatible` or `io`. Its threads block signals. Its workers outlive it. [agent.hpp: Agent; api.md: Threads, signals and fork]
- C26. `Agent::stop` returns at once, and is safe in a signal handler. `wait` fails with `timed_out`, `superseded` or `io`. The destructor stops it and waits for its threads. [agent.hpp: Agent]
- C27. The log callback gets one line, on the agent's thread. By default lines go to standard error, and a blocked standard error drops lines and does not block the agent. [agent.hpp: AgentOptions]
- C28. The README's program and the samples in `api.md` and `state.md` build and work as shown. [README.md: top; api.md: C, Python; state.md]

### X. C API

- X1. The header is for C99 and later. C has the same calls and promises as C++, and each call does what its namesake does. [api.md: top, C; hearsay.h: top]
- X2. A call that can fail returns a `hearsay_code`, and writes its result only on `HEARSAY_OK`. Running out of memory is `HEARSAY_IO`. [hearsay.h: top, hearsay_code]
- X3. `hearsay_worker_send_to_all` writes a result for each peer whatever it returns, and returns the first refusal's code. With a timeout of 0, a full channel gives `HEARSAY_NO_ROOM`. [hearsay.h: hearsay_worker_send_to_all]
- X4. `hearsay_last_error` describes this thread's last failure, is valid until its next, and is empty before the first. [hearsay.h: Errors]
- X5. Each `_name` call gives the C++ enumerator's name as static text. Codes are 0 to 18 as listed. `hearsay_retryable` agrees with C15. `hearsay_version` gives the version. [hearsay.h: Errors]
- X6. Times are nanoseconds. A timeout of 0 does not wait, and a negative one waits for ever. A negative lifetime never expires. An unknown age is `INT64_MAX`. [hearsay.h: top, hearsay_worker_send_expiring]
- X7. One `hearsay_free` frees a `const T**` result with all its arrays and strings. A result may outlive its handle. [hearsay.h: top; api.md: C]
- X8. The `destroy` calls and `hearsay_free` ignore null. A pointer may be null where its count is 0 or a comment allows it: `id`, `stamp`, `options`, `machine`, `log`, and `news_about` for all. [hearsay.h: top, each call]
- X9. (0.5.0) Destroying without closing is a crash, and confirms nothing. A payload is valid until the next receive, or destroy. A `hearsay_queries` lives as long as its owner. [hearsay.h: Workers; api.md: C]
- X10. `hearsay_watch_try_next` gives `HEARSAY_EMPTY` when caught up, and `hearsay_snapshot_next` at the end. A count of 0 means every worker, an incarnation of 0 the newest, and a stamp of zeros lets go. [hearsay.h: Observers, Kept and published state]
- X11. `hearsay_stamp_compare` orders by incarnation, then event. A state's `bytes` is null if not asked for. `lost_reader` has incarnation 0 if there is none. [hearsay.h: Values, Answers, Kept and published state]
- X12. `hearsay_agent_stop` is safe in a signal handler. `hearsay_agent_destroy` stops it and waits. The agent calls are in `hearsay`, not `hearsay-client`. [hearsay.h: An agent in this process]

### P. Python

- P1. The package is typed, runs on CPython 3.11 and later, and has the same calls and promises as C++. [api.md: top, Python]
- P2. Times are seconds. Opening and `close` wait 10 s by default, `send_to_all` not at all, and other calls without limit. An unknown age is infinite. [api.md: Python; _worker.py: send_to_all]
- P3. A payload is any contiguous buffer, and arrives as `bytes`. Answers are named tuples that mirror the C++ structs. `news_about` is a list of names, or `True`. [api.md: Python; _values.py]
- P4. Each code is a subclass of `hearsay.Error` with the C++ name in `code`, and those worth retrying of `Retryable`. `TimedOut` is a `TimeoutError`, `TooLarge` and `InvalidArgument` are `ValueError`s, `UnknownWorker` is a `LookupError`, and `Io` an `OSError`. [api.md: Python; _errors.py]
- P5. `try_receive` and `try_next` return `None` when there is nothing. `try_send` raises its refusal. `send_to_all` lists an id or an exception for each peer. [api.md: Python; _worker.py]
- P6. Leaving `with` normally closes, and raises `Undelivered` or `TimedOut` unless all was delivered. [api.md: Python]
- P7. An exception out of `with`, `abandon()` or garbage collection is a crash, and confirms nothing. [api.md: Python; _worker.py: Worker, abandon]
- P8. `close` ends the incarnation even if it raises. A second call does nothing. It works from `atexit`. `outcomes` works after it. [_worker.py: close, outcomes; api.md: Python]
- P9. `for` works on a worker, a watch and a snapshot, and `async for` on an `AsyncWorker`, a watch and a snapshot. A worker's ends on `close`, or when drained after `stop_receiving`. A watch's ends when it is closed. [api.md: Python; _queries.py: Watch; _snapshot.py: Snapshot]
- P10. A signal handler may call `close` or `stop_receiving`, and confirms no message that it interrupted. [api.md: Python]
- P11. Each wait releases the GIL, yields under gevent, and ends within 100 ms of Ctrl-C. Every call of a `Worker` is safe from any thread. [api.md: Python; _worker.py: Worker]
- P12. (0.5.0) Under `INDIVIDUAL`, any number of threads, greenlets or tasks may receive from one worker. Any of them may settle any message. [api.md: Python]
- P13. (0.5.0) `with message:` confirms if the block ends normally, also by `break` or `return`, and rejects if any exception leaves it. [api.md: Python]
- P14. (0.5.0) Under `MANUAL`, a receive raises `Unsettled` while a message that another thread, greenlet or task received is unsettled. [api.md: Python]
- P15. An `AsyncWorker` opens with `async with` or `await`, serves any number of tasks of one loop, and is alive while that loop runs. [api.md: Python; _async_worker.py: AsyncWorker]
- P16. A cancelled `send` has sent nothing. A cancelled `receive` has taken nothing. A cancelled `flush` has hidden no failure. After a cancelled `send_to_all`, the channels that had room have their messages. [api.md: Python; _async_worker.py]
- P17. `with worker.busy(s)` counts as alive until the block ends, for up to `s`. Blocks may overlap, across threads and tasks too. [_worker.py: busy]
- P18. With `expires=`, a message is never handed over later than that many seconds from the call. `hold(q, None)` lets go. `fileno` is level-triggered for the interest last given. [_worker.py: try_send, hold, fileno]
- P19. `receive` raises `TimedOut`, or `Empty` when drained. `flush` raises `TimedOut` or `Undelivered`. `fetch` raises `Empty`, `OutOfReach` or `TimedOut`. `find` raises `UnknownWorker`. Reading a snapshot raises `TimedOut`. [_worker.py; _queries.py; _snapshot.py]
- P20. An `Agent` runs on native threads that never take the GIL, and logs to standard error. `stop` returns at once. `wait` raises `TimedOut` or why it stopped. A second `close` does nothing. [_agent.py: Agent]

### T. Command line

- T1. Every command has `--help`, with all of its options. [cli.md: top]
- T2. The fleet file is `-f`, else `$HEARSAY_FLEET`, `fleet.toml`, then `/etc/hearsay/fleet.toml`. The agent is `-m`, else `$HEARSAY_MACHINE`, then the first that runs on this host. [cli.md: top]
- T3. `--json` gives one object a line. Incarnations are strings, durations end in `_ms`, and `null` is not known. Errors stay text. [cli.md: top]
- T4. Exit 1: the answer is no (not delivered, nothing known, needs attention, not safe to stop). Exit 2: bad usage, or a name not in the fleet. [cli.md: top]
- T5. Exit 3: a mistake in the fleet file, key file or host list, or an unreadable format. Exit 4: no agent, an unreliable view, or state that may be out of reach; a query still prints what it has. [cli.md: top]
- T6. Exit 5: timed out. 6: that worker or agent is open elsewhere. 7: the system refused a path, a port or memory. 8: the agent was superseded, or the worker moved or retired. [cli.md: top]
- T7. `init` writes a fleet file and a key, and overwrites neither. It takes `--machines N` on loopback or a host list, has an option for every setting, and writes down the witnesses. Two runs do not pick the same ports. [cli.md: Running a fleet; configuration.md: The fleet file; CHANGELOG.md: Fixed]
- T8. `agent` runs until SIGINT or SIGTERM. Without `-m` it is the only machine, or the one named like this host. [cli.md: Running a fleet]
- T9. `up` runs every agent of a local fleet, follows changes to it, and restarts none that exits. Ctrl-C deletes their shared memory, which evicts open workers. [cli.md: Running a fleet]
- T10. `status` shows links, routes, queues, stuck channels, the event resolution and the unheard machines. Past 32 machines it lists only the unheard, unless `--all`. `--route NAME` shows one way. [cli.md: Running a fleet]
- T11. `demo` and `make demo` start a throwaway fleet, kill a worker and show who noticed. `bench` runs a checked load. [cli.md: Running a fleet; README.md: top]
- T12. `send`, `receive` and `publish` open a new incarnation of a free worker of this host. They leave word of earlier failures for the next program. [cli.md: Messages]
- T13. `send` sends the text, each line of input, or all of it with `--whole`. It exits with 0 only if all was delivered. A failure does not stop the rest. `--timeout` (30 s) limits each wait. It takes `--expires`. [cli.md: Messages]
- T14. `receive` prints `sender: payload`, escaped. `--raw` writes payloads alone, `--news` names third parties, and `--json` has `payload_hex` where it is not UTF-8. [cli.md: Messages]
- T15. `receive` confirms a message only after writing it. Up to 64 share a write, and are `unknown` if it fails. At `--count`, `--timeout` or Ctrl-C, unread messages fail back. While its output is blocked it is `stalled`. [cli.md: Messages]
- T16. `purge W`, on W's machine, drops its unread messages, or those `--from` or `--older-than`. W may be running or paused. It is in force at once, counts right, and senders are told `not_delivered`. [cli.md: Messages; CHANGELOG.md: Fixed]
- T17. A purge leaves messages that are still with their senders. Disk space comes back up to the first message that stays. [cli.md: Messages]
- T18. `knows Q` gives the newest event that another worker is known to know. `knows P Q` gives what P knows. `--group` gives the least that the group knows, and who lags. [cli.md: Queries]
- T19. `freshest Q` gives keepers, holders, last readers and the published version. Without Q it gives every worker's winners. It takes `--previous`, `--incarnation` and `--exclude`. A keeper's unchecked stamp is null in JSON. [cli.md: Queries; CHANGELOG.md: Upgrading to 0.3.0]
- T20. `silent` lists by `silence_threshold` or `--for`, and with `--state` by unheard state. `watch` prints a line for each change of L17. [cli.md: Queries]
- T21. `health`, on any machine, lists silent workers, crash loops, backlogs and slow messages. It exits with 1 if anything is listed, and 4 if its own view is not reliable. [monitoring.md: Health]
- T22. `history [W]` prints the latest crashes, stalls, restarts and cuts, with repeats as one line. [cli.md: Queries; CHANGELOG.md: Upgrading to 0.3.0]
- T23. `why W` gives all of that for one worker, and also exits with 1 for slow messages. Its JSON has `cause` and `previous`. On a sender's machine it has its stuck channels and every backlog that it feeds. [cli.md: Queries; CHANGELOG.md: Upgrading to 0.3.0]
- T24. `why` and `freshest` with `--json` have `published`: `stamp`, `bytes`, `machines`, `newer`, `out_of_reach` and `error`. [cli.md: State]
- T25. `publish` publishes the text or the input, and waits until it is saved. Each state command waits for `--timeout`, 10 s by default. [cli.md: State]
- T26. `fetch W` prints the newest state, or that of `--incarnation`. It exits with 1 if there is none, and 4 if out of reach, even beside a version. [cli.md: State; CHANGELOG.md: Upgrading to 0.3.0]
- T27. `snapshot` lists every worker's newest state. `--json` includes it. `--out` saves each in a file, with sizes and checksums in `.manifest.json`. It exits with 4 if some may be out of reach. [cli.md: State; operations.md: Published state]
- T28. `fleet` edits keep comments and order if each entry is on one line. Otherwise the old text is kept as `fleet.toml.old`. [cli.md: fleet and key]
- T29. `fleet` adds, moves and retires workers and machines, marks workers optional or required, adds and retires witnesses, and writes off a retired machine. Retired names are not reused. `local` takes a free loopback port. [cli.md: fleet and key]
- T30. `fleet retire machine` takes only one that is no witness and has no workers, unless `--with-workers`. `hearsay fleet` never replaces several witnesses at once. [cli.md: fleet and key; promises.md: 3]

### F. Fleet file, fleet changes and keys

- F1. The file is TOML with `format = 1` and an `id` of up to 16 hexadecimal digits. Unknown keys are refused, and order has no meaning. [configuration.md: The fleet file]
- F2. Names have up to 63 letters, digits, `-`, `_` and `.`, and start with a letter or digit. Ids are never changed or reused, and may have gaps. [configuration.md: The fleet file; types.hpp: WorkerId]
- F3. The defaults are `fleet.key`, `fleet.state` and `/dev/shm/hearsay-<id>`. Relative paths start from the file's folder. `run_dir` must differ from `state_dir`. Several machines can share a host. [configuration.md: The fleet file]
- F4. `address` may be a name, IPv4 or IPv6. `listen` defaults to it, and serves behind NAT or in a container. [configuration.md: The fleet file]
- F5. If no witness is marked, five are chosen, by zones in turn and lowest ids. [configuration.md: The fleet file]
- F6. Ranges: `event_resolution` 0 to 1 min; `delivery_timeout` 1 ms to 24 h; `silence_threshold` 100 ms to 24 h; `agent_cpu` 1% to 100%; `spill_quota` 0 to 1,024 TiB. [configuration.md: Settings]
- F7. Ranges: `worker_memory` 4 MiB to 4 GiB; `agent_memory` 16 MiB to 1 TiB; `max_message_bytes` 1 B to 8 MiB and at most an eighth of `worker_memory`; `max_state_bytes` 1 B to 1 MiB and, above 64 KiB, at most `max_message_bytes`. [configuration.md: Settings]
- F8. Values are text with a unit, except 0: `ns`, `us`, `ms`, `s`, `min`, `h`; `B`, `KiB` to `TiB`, `kB` to `TB`. [configuration.md: Settings]
- F9. `fleet check` reports a mistake with its line and cause. It refuses a fleet that does not fit the bounds, `publish` included, and names the least that would. [configuration.md: top; operations.md: Sizing]
- F10. `fleet check --after OLD` says whether the file may replace OLD, and whether lowering `agent_memory` needs new run folders. [cli.md: fleet and key; operations.md: Changing the fleet]
- F11. Running agents take whatever `--after` passes, with no restart, in any order and minutes apart. Every setting reloads but `max_message_bytes` and `max_state_bytes`. [operations.md: Changing the fleet; configuration.md: Settings; agent.hpp: Agent]
- F12. They keep the old file if the new one has a mistake; changes `id`, a folder or a setting that does not reload; drops, renames or revives an entry; moves a worker without raising `moves`; or does not fit the bounds. [operations.md: Changing the fleet]
- F13. Others can send to an added worker once their own machine has the file. On a nearly full machine it opens once buffers have drained, and twice `delivery_timeout` after one that it replaces has closed. [operations.md: Changing the fleet]
- F14. A worker that is moved while open is evicted, and what it had not confirmed is `unknown`. [operations.md: Changing the fleet]
- F15. A retired machine that gets the new file hands on its state, and `--safe-to-stop` then says yes. [operations.md: Changing the fleet]
- F16. Retiring dead machines is enough if the other copies account for everything. Otherwise agents log that they miss them, and fetches are `out_of_reach` until `fleet write-off` of each. [operations.md: Changing the fleet]
- F17. Witnesses can be changed one at a time on a running fleet. `state_dir` and `run_dir` can be changed one stopped machine at a time. The two size limits can be changed with the fleet stopped and the run folders removed. [operations.md: Changing the fleet]
- F18. The key file has up to eight keys, one a line, as 64 hexadecimal digits, with `#` comments. An agent dials with the first and accepts all. [configuration.md: The key file]
- F19. After `key add` agents accept both keys, after `key promote` they dial with the new one, and after `key drop` they close connections made with the old. Nothing restarts. `key drop --abandon` undoes `key add`. [operations.md: Rotating the key; cli.md: fleet and key]
- F20. A host list has one machine a line, with `name`, `zone`, `listen` and `metrics`. The port is 7400 or `--port`. A host name names its machine, which listens on `0.0.0.0`. Others are `m0`, `m1` and so on, and listen on their address. [configuration.md: Host lists]
- F21. An agent tries a name's addresses in turn. If the name server fails or takes over 50 ms, it dials those that it last knew in this run. [operations.md: Names and packet sizes]
- F22. A path that drops large packets gives no link, and the log says "large packets to it are lost". [operations.md: Names and packet sizes]

### U. Upgrade, backup, restore, stopping, disks and packaging

- U1. Agents and workers start in any order. Clocks need not agree. A power loss, even of the whole fleet, needs no operator. [operations.md: Deploying]
- U2. `--safe-to-stop` says no, and why, while the agent waits for witnesses or its view is not reliable. [operations.md: Stopping a machine; cli.md: Running a fleet]
- U3. It says no if under a majority of the witnesses would still be heard. That is always so on the witnesses of a fleet with one or two. [operations.md: Stopping a machine]
- U4. It says no while state kept here lacks its other copies, the machine is catching up, or it is retired and has not handed everything on. [operations.md: Stopping a machine]
- U5. It says no while two or more machines are away, or one of four, until it has shown the rest that none of its state depends on those. A rolling restart goes on while other machines stay away. [operations.md: Stopping a machine; CHANGELOG.md: Added]
- U6. A stopping agent hands on its copies and gets others to route round it, for up to 250 ms. If its disk is busy, it serves on until that work ends. [operations.md: Stopping a machine]
- U7. Workers and queues outlive a stopped agent. No message fails if it is back within `delivery_timeout`. [operations.md: Stopping a machine]
- U8. An upgrade is a rolling restart, unless the changelog gives other steps. Agents skip records and fields that they do not know. [operations.md: Stopping a machine; CHANGELOG.md: Added]
- U9. To replace a disk: stop the agent, put in an empty one, start it. Numbers still rise, published state comes back, and spilled messages fail back. [operations.md: Stopping a machine]
- U10. A new machine takes over from a dead one under the same name, with `fleet move machine` for a new address. While the old one is heard, the new agent exits with 8. [operations.md: Stopping a machine]
- U11. If a majority of the witnesses is gone for good, replacements can start under the same names, with their clocks set right. [operations.md: Stopping a machine]
- U12. `restore` takes the output of `snapshot --json` or `--out`. It checks all of its input first, then publishes each state of this host's workers under a new stamp. Running it again does no harm. [operations.md: Published state]
- U13. A folder never replaces a version. With `.manifest.json`, a damaged, missing or added file is refused. Without one, the files are taken with a warning. [operations.md: Published state]
- U14. `restored` means saved. `kept` means that the worker has a version that may be newer. `elsewhere` means another host. `failed` means that the worker runs, a newer version may be out of reach, or copies could not be made. [operations.md: Published state]
- U15. From 0.2 to 0.3, fleet files, key files, state folders and saved snapshots need no change. Incarnation records of format 1 are read, and move to format 2. [CHANGELOG.md: Upgrading to 0.3.0; formats/disk.md: The incarnation record]
- U16. A 0.3 agent that finds a 0.2 run folder moves its published state to disk, logs how many versions, and exits, asking for the folder to be removed. The steps given keep that state, and work from 0.1 without step 5. [CHANGELOG.md: Upgrading to 0.3.0]
- U17. A file that could publish under 0.2 needs more only if `worker_memory` was within 0.2 MiB of the least. An agent fails to start only if `agent_memory` was within 20 MiB of the least. [CHANGELOG.md: Upgrading to 0.3.0]
- U18. It runs on Linux 5.11 and glibc 2.35 or later, on x86-64 or aarch64, with no root and no kernel tuning. `make demo`, `make test` and `make build-all` work on Debian 12 and 13. [install.md: top; README.md: top, Limits]
- U19. Each `make` target installs the Debian packages that it lacks. None removes a package or installs one that starts a server. `JOBS=n` limits what runs at once. [install.md: top]
- U20. `make build` and `make build-quick` give the program, the headers, and `libhearsay` and `libhearsay-client`, each shared and static. The client library has no agent and no OpenSSL. The soname is `.so.0.3`. [install.md: From source; CHANGELOG.md: Upgrading to 0.3.0]
- U21. `find_package(Hearsay 0.3)` gives `Hearsay::hearsay`, `::hearsay_static`, `::client` and `::client_static`. pkg-config has `hearsay` and `hearsay-client`. Any prefix works. [install.md: From source]
- U22. `add_subdirectory` and `FetchContent` work, with static targets and the top-level options off. The `HEARSAY_*` options do as listed. `make build-quick` works with another compiler, to cross-compile, and without loopback. [install.md: From source; CHANGELOG.md: Upgrading to 0.3.0]
- U23. `pip install .` and `pip wheel .` work, also from a git URL, and with no index on Debian's Python. One wheel serves CPython 3.11 and later. [install.md: Python]
- U24. `make package` gives a `.deb` with the program, the libraries, a system user `hearsay` and the unit `hearsay-agent@`. It makes `/etc/hearsay`, and `/var/lib/hearsay` with mode 0700. [install.md: The Debian package; packaging/control/postinst]
- U25. Upgrading the package restarts nothing. Removing it stops the agents, and keeps `/etc/hearsay` and `/var/lib/hearsay`. The latter stays after a purge too. [install.md: The Debian package; packaging/control/prerm]
- U26. The unit restarts a failed agent after 1 s, without limit, except on exit 8. Stopping it keeps the run folder. It has a `CPUWeight` of 1,000. `PrivateTmp` and `PrivateDevices` are safe for workers. [packaging/files/lib/systemd/system; install.md: The Debian package]
- U27. Agent and workers may be in different containers, given the same user or an `[access]` group, one lasting tmpfs at `run_dir`, the same time offset, and the fleet file's folder. A key Secret with mode 0440 and an `fsGroup` works. [operations.md: Containers]
- U28. A worker or observer in a time namespace with another offset than its agent's does not open. [operations.md: Containers; CHANGELOG.md: Upgrading to 0.3.0]

### H. HTTP, dashboard, metrics and alerts

- H1. `dashboard` serves at `http://127.0.0.1:8470/`, or `--listen`. It loads nothing from elsewhere, and never shows payloads. [monitoring.md: The dashboard]
- H2. It shows all that `health`, `history` and `why` do, once a second, with troubled machines first. It shows where a version is kept, and names lost machines. [monitoring.md: The dashboard; CHANGELOG.md: Added, Changed]
- H3. `/` searches, by several words too. `#worker=NAME` links to a worker. A list's threshold changes only that list. [monitoring.md: The dashboard; CHANGELOG.md: Changed]
- H4. The view is `whole` if every machine was heard within a second or was scaled in, and `partial`, with names, if some were not. [monitoring.md: The dashboard]
- H5. It is `unreliable` if under half were heard, or the agent has just started or stalled. It is `stale`, and grey, if the agent is stopped, waits for witnesses or has stalled for a second. [monitoring.md: The dashboard]
- H6. A heat map cell shows how long ago this machine first saw a newer event of q than p is known to have. Times reach back five minutes, and are long by at most a quarter plus 100 ms. Colours mean what the table says. [monitoring.md: The dashboard]
- H7. Over 200 workers are sampled, but the edges mark every flagged one. Scroll, pinch, `+`, `-` and `0` zoom. Drag and arrows move. Click, two taps and Enter pick. [monitoring.md: The dashboard]
- H8. In the JSON API, workers and machines are ids, incarnations are strings, and `null` is not known. A bad request gets 400 or 404 with `{"error": "..."}`. Every answer has `view`. [monitoring.md: The JSON API]
- H9. `/api/members` gives `workers` in the matrix's order, and `version`. `/api/worker?name=` gives the fields listed. [monitoring.md: The JSON API]
- H10. `/api/fleet` takes `silent_ms` (1000), `unheard_ms` (5000) and `history` (100, at most 2048). It gives `silent` and `unheard` by those, `flagged` by the fleet's threshold, and the other fields listed. [monitoring.md: The JSON API]
- H11. `/api/matrix` takes `row`, `column` (0), `rows`, `columns` (all) and `samples` (64, at most 256). It gives the sampled ids and `behind_ms`, which stops at `history_ms`. [monitoring.md: The JSON API]
- H12. `view`, Presence, Backlog, Slow, Crash loop, Incident and Holder have the fields listed. [monitoring.md: The JSON API]
- H13. An agent whose machine has a `metrics` address serves `/metrics` and `/ready` there. [monitoring.md: Prometheus]
- H14. A request may take 16 KiB and 5 s. A reply must move every 30 s. Past 64 idle connections, or 64 replies or 4 MiB, the idlest is dropped. Idle connections do not hold up `/ready`, and slow scrapes are not cut off. [monitoring.md: Prometheus; CHANGELOG.md: Fixed]
- H15. `/ready` gives 503 and the reason while the agent waits for witnesses, has stalled for a second, or is stopping. One that is cut off stays ready. [monitoring.md: Prometheus]
- H16. The log has changes of the two files, refused peers, disk errors, and machines that it stops and starts hearing. A refused file's entry has the line. [monitoring.md: Prometheus, Alerts]
- H17. Metrics are refreshed four times a second. No series names a pair of workers or machines. Names in `_total` count from the agent's start. [monitoring.md: Metrics]
- H18. Every metric in the three tables exists, with the labels and the meaning given. The wait histogram runs from 1 ms to 10 s. [monitoring.md: Metrics]
- H19. The four `hearsay_worker_*` series come from the worker's own agent, or from the next machine by id if that one is unheard or has no `metrics` address. An agent that hears under half stands in only if it is a witness. [monitoring.md: Metrics]
- H20. After 1 min: `HearsayAgentDown` (scrapes fail), `HearsayAgentNotReady`, `HearsayMachineCutOff` (hears under half), and `HearsayWitnessMajorityLost` (no agent hears a majority). [monitoring.md: Alerts; ops/alerts.yml]
- H21. After 1 min: `HearsayWorkerDown` (ended, stalled or not started), and `HearsayWorkersOutOfReach` (no word of a machine's workers). Across a cut, the worker's own machine's word wins. [monitoring.md: Alerts; ops/alerts.yml]
- H22. After 2 min: `HearsayMachinesUnheard` (even the best agent misses one), `HearsayQueueNotRead` (a message over 60 s old), `HearsayChannelStuck`, and `HearsayCopiesLacking`. [monitoring.md: Alerts; ops/alerts.yml]
- H23. After 5 min: `HearsayLinkDown` (to a machine that is heard), and `HearsayMemoryOverBound`. [monitoring.md: Alerts; ops/alerts.yml]
- H24. After 10 min: `HearsayMessagesFailing`, `HearsaySendsRefused`, `HearsayPeersRefused`, `HearsayResyncing` (over once a second), and `HearsayAgentStalling` (20 ms late over once a second). [monitoring.md: Alerts; ops/alerts.yml]
- H25. After 10 min: `HearsayWorkerUnheard` (a live worker's state reached nobody, or never did), and `HearsayMessagesSlow` (1% over 250 ms, not for the reader). [monitoring.md: Alerts; ops/alerts.yml]
- H26. With no delay: `HearsayWorkerCrashLooping`, `HearsaySpillFailing`, `HearsayStateDiskFailing`, `HearsaySyncSlow` (average over 1 s), and `HearsayFleetFileRefused` (fleet or key file). [monitoring.md: Alerts; ops/alerts.yml]
- H27. A scaled-in machine raises no alert. It is one that is unheard, no witness, and has only excused workers. [CHANGELOG.md: Changed; monitoring.md: Metrics]

### A. Access and security

- A1. Agents talk over TLS. Only a holder of a key can join. Agents of different fleets refuse each other. Peers refused for key, fleet, version or fleet file are counted and logged. [README.md: top; configuration.md: The fleet file, The key file; monitoring.md: Metrics]
- A2. The key file is refused unless only its owner has access (600), or root owns it and only its group may also read it (640). [configuration.md: The key file]
- A3. Only agents read the key file. No member of an access group needs it. [configuration.md: Access, The key file]
- A4. By default only the agent's own user can run workers or ask on its machine. Commands talk only to agents on the same host. [configuration.md: Access; cli.md: top]
- A5. `agent_user` is needed with either group, and lets root in. Clients trust that user's run folders. [configuration.md: Access]
- A6. Members of `worker_group` may run any of the machine's workers, and ask. They can fetch, also just after a boot. [configuration.md: Access; CHANGELOG.md: Fixed]
- A7. Members of `observer_group` may only ask. They see no payloads, cannot `fetch`, and may write no file in the run folder. [configuration.md: Access; CHANGELOG.md: Changed]
- A8. A change of `[access]` applies to handles opened afterwards. [configuration.md: Access]
- A9. A worker that scribbles on its own mailbox cannot crash an agent while the run folder has room. Malformed input from peers or shared memory is counted. [promises.md: Not promised; monitoring.md: Metrics]
- A10. On loopback, under any name, the dashboard answers only to a loopback `Host`. [monitoring.md: The dashboard; CHANGELOG.md: Fixed]
- A11. Under the unit, the agent runs as `hearsay` with no capabilities. It can write only `/var/lib/hearsay`, `/dev/shm` and a private `/tmp`. [packaging/files/lib/systemd/system/hearsay-agent@.service]

## Stated limits

Each names what it narrows. (!) marks one that narrows an unconditional promise of the brief, or allows lost data or a wrong answer under default settings.

Knowledge

- E1. (!) B1, K1, M1, A9: Members are trusted. Whoever has the key can speak for any machine. A worker that scribbles on its mailbox can spoil its messages and spread false knowledge. [promises.md: Not promised]
- E2. K1: "P knows" includes unread messages, and those that arrive in the tens of milliseconds before P's death is noticed. A stamp never means holding a payload. [promises.md: 1, Not promised]
- E3. K3, K7: A receiver may learn more than the sender knew at the send. Rows are not happened-before timestamps or consistent cuts. [promises.md: 2, Not promised]
- E4. (!) B2, B6, B12, K8: Only the sender's own row comes with each message. What the sender knew of others' rows comes within a byte budget, and above 64 ids only in the background. [promises.md: 2; algorithm.md: The matrix]
- E5. (!) B6, B12, K8, K10: Other rows are kept once for each machine, and at 4,000 workers only 730 different ones fit. `knows(p, q)` can fall when the agent restarts, the fleet grows or memory is full. [promises.md: 2]
- E6. (!) B6, K12: A first answer may be older. Rows take turns past the memory or 1 MiB a second. Rows that nobody asks about can lag by any time when hundreds of workers each send under about 15 messages a second. [api.md: How old a row is]
- E7. (!) B11, K29: The verdict can be `cannot_tell`. Entries then show what the message taught, which the sender need not have known. [worker.hpp: News]
- E8. (!) B11, B12, K30, K38: A message may carry no difference, and is then not `exact`. That happens above 320 bytes a message, and at 4,000 workers for about 5 s after a start, mass restart or long cut, or longer when CPU is short. [promises.md: 2; algorithm.md: The differences]
- E9. (!) B12, K38: A difference is usually from a base that the fleet shares, not from the last send on that channel. [algorithm.md: The differences]
- E10. K31, K32: Only third parties named at `open` get entries. Some are cut for room, or go with an expired or purged message. A compact mailbox gives them only what the payload leaves. [api.md: News; operations.md: Sizing]
- E11. (!) B8, B11, N8: Above 256 workers, by default, all sends and receives in 100 to 400 ms share one event. Stamps, news and holders cannot tell them apart. [configuration.md: Settings]
- E12. (!) B5, B8, K2, K16: A reliable `freshest` can lag. Machines that are `behind` may have better holders. A first answer can be 0.8 s old. After a death, claims need half a second. [answers.hpp: Freshest; api.md: Holders and keepers; state.md: Keep it yourself]
- E13. (!) B5, B8, B9, K2: An answer that is not reliable need not be right. With under half of the machines running or heard, none is reliable. [promises.md: 1; configuration.md: Optional workers]
- E14. K16, K19: The runners-up of a busy subject are recent winners, not the next best. The holder on a third machine may have an old stamp until the subject is quiet. [promises.md: Not promised]
- E15. K15, T18: An observer's `knows(q)` can miss what a worker learnt just before it ended. [observer.hpp: knows]
- E16. (!) B8, K25, K26: Only three incarnations can be asked about. A restart can come between two calls. [api.md: Holders and keepers; answers.hpp: FreshestOptions]
- E17. K6: A reboot or a move loses the row. [promises.md: 1]

Numbers

- E18. (!) B3, N1, N2: The event counter is not on disk. Only the era is. Event numbers start again from 1, and only the pair with the incarnation is unique. [formats/disk.md: Incarnation numbers]
- E19. (!) B1, B3, N1: Numbers can fall if the disk is rolled back or lost, the clock is set back past the lost start, and no witness or neighbour that answers remembers it. [promises.md: 3]
- E20. (!) B3, N1, N3: Only chance parts copies that share no witness: those of a fleet's only witness, or of a machine cloned with a witness. [promises.md: 3]
- E21. (!) B1, B3, N1: A running machine that is cloned with its memory repeats its numbers. [promises.md: 3]
- E22. N1, F17: Agents cannot enforce that witnesses change one at a time. Clocks should be roughly right. Two edited copies of the file may give out the same id. [operations.md: Changing the fleet, Deploying; cli.md: fleet and key]
- E23. (!) B3, B15, U1: A machine that boots starts no worker until it reaches a majority of the witnesses. Losing the run folder counts as a boot. [README.md: Limits; operations.md: Containers]

Messages

- E24. (!) B4, M2: `unknown` does not say whether a message arrived. It may be read later, even after the sender was told. A 5 s cut is enough. [promises.md: top, 4, told]
- E25. (!) B4, M15: Messages are not durable. Unread ones are lost with their receiver or its machine, and senders are told. A replaced disk or a damaged spill fails them too. [promises.md: top, Not promised; operations.md: Stopping a machine]
- E26. (0.5.0) (!) B4, M2, M21: After the sender's reboot or move, or over 512 failed ranges (16 if compact) not dismissed, there is only one flag, and no word of which messages failed. The flag is also true on a first start. [promises.md: told; worker.hpp: earlier_outcomes_lost]
- E27. (!) B4, M2: A successful send is only accepted. The error comes only through `outcomes`, `flush` or `close`. A crashed sender's successor hears of failures alone, in ranges whose ends need not be real messages. [promises.md: top; worker.hpp: Outcome]
- E28. (!) B4, M8, M23: A message to a paused reader, behind a hung disk or behind an unconfirmed one has no outcome for as long as that lasts, even past the timeout. [promises.md: told]
- E29. (0.5.0) M3, M29: A program can confirm wrongly, as by swallowing an error inside `with message:`. Its sender is then told `delivered`. [api.md: Python]
- E30. (!) B4, M1: There is no order between channels, or between two incarnations of a receiver that run at once on a machine and its clone. [promises.md: Not promised]
- E31. M9, M15, M37, U7: If senders are over 1,023 gaps behind, older ones are `unknown` after a restart of the receiver's agent or damage to its disk. [promises.md: told]
- E32. (!) M12: With a full disk and senders about 115,000 gaps behind, the queued messages of those furthest behind are dropped as `not_delivered`. [promises.md: told]
- E33. M24: A failure can be told to more than one incarnation, so acting on it must be safe to repeat. [api.md: Confirming and outcomes]
- E34. (!) B4, M38, P6: A flush does not fail for a message that an earlier flush already failed for, nor for an earlier incarnation's. [worker.hpp: flush]
- E35. (0.5.0) M31: In a merged stretch, each message must be settled exactly once. [api.md: Confirming and outcomes]
- E36. M36: A message may expire early on another machine. [api.md: Messages that expire]
- E37. O7, M16: Under overload, a real cut fails messages up to 3.8 s later. [promises.md: 7]

Bounds and isolation

- E38. (!) B5, R1, R2: The bounds leave out the program's own memory, socket buffers, and the page cache of spilled queues. A process that hosts an agent can exceed `agent_memory`. [promises.md: 5; monitoring.md: Alerts]
- E39. R1, R7: Memory grows with the number of ids, retired ones included. A partly mapped view makes queries slower. [promises.md: 5]
- E40. R5: A file system that cannot punch holes keeps up to 64 MiB more. [promises.md: 5]
- E41. R8, F11: While `run_dir` is full, bursts and larger fleet files are refused. `fleet check --after` can ask for more than `fleet check`. [operations.md: Sizing]
- E42. O1: A worker that hosts its machine's agent stops the whole machine when it stops. [promises.md: 6]
- E43. O1, O3, O4: Several stuck channels keep out the sender's largest messages, and then slow its other channels. The blocks for idle channels are fixed when the mailbox is made. [promises.md: 6]
- E44. O11, O13: The messages' own work can exceed `agent_cpu`. A starved agent sheds rows, claims, statuses and signs of life. `HEARSAY_TUNING` must be the same everywhere, and its names may change. [operations.md: CPU]
- E45. (!) B7, B10, O17, O18: In a mass power loss on 500 and 1,000 machines the worst second had a p99 of 630 ms, and on 1,000 some receivers stayed many seconds behind. Those runs predate the changes that address both. [README.md: Figures]

State

- E46. (!) S1, S14: Until it is saved, a version can be lost with its machine. Versions between are skipped when a publisher is too fast. [state.md: Let the agents keep it]
- E47. (!) S1, S15: A fleet of one or two machines has only one or two copies. [promises.md: Kept state]
- E48. (!) S1, S2: A disk restored from a backup, that of a machine whose clone runs, one written off and a new `state_dir` all count as lost. A disk must keep what it reports as synced. [promises.md: Kept state; operations.md: Changing the fleet]
- E49. (!) S3, S5, F16: Retiring a worker deletes its state. `fleet write-off` gives up what a retired machine has not handed on. [operations.md: Published state; cli.md: fleet and key]
- E50. (!) S1, S18: A new incarnation's first version replaces the old as the newest, even if it did not fetch first. Only four incarnations are kept. [state.md: Let the agents keep it]
- E51. S4, S27, U1: If three machines lose power together and one stays away, fetches may be `out_of_reach` and `--safe-to-stop` says no, until it starts or is written off. Among three, a boot while another is away does the same to fetches. [operations.md: Published state]
- E52. S15, S16: `wait_for_copies` times out while fewer than three machines can take a copy, and after a boot or move until enough have heard. Among five, one that boots while two are away waits. A boot takes at least a second since it was last heard. [operations.md: Published state]
- E53. S14, F9: Where the bounds leave no room for it, agents run and `publish` fails. [operations.md: Sizing]
- E54. S17: A machine whose index would outgrow its memory takes no further workers, and others keep those. One alone in one of three zones keeps every worker's state (R14). [formats/disk.md: Published state]
- E55. S20, C7: A snapshot is not a consistent cut. It must not be read once its handle is gone. [state.hpp: StateStream]
- E56. S19, S36: Above a resolution of 0, later sends in the interval have a lower stamp than the version. A version from before the resolution fell to 0 must be fetched again to be held. [state.md: What names a version, Keep it yourself]
- E57. (!) S31, S32: A keeper that is named may have let go: up to 1 s ago unmarked, and up to 2 s ago in a reliable answer. Held state survives only what its keepers survive. [promises.md: Kept state; state.md: top]
- E58. S38: Ties between equal stamps are right only if `hold` comes before the next receive from the subject. [state.md: Keep it yourself]

Silence and ages

- E59. (!) B5, L1, L18, M36: After a hypervisor's pause, ages can look short and expired messages can be handed over, until the machine hears a neighbour that was not paused. Deadlines stay on the caller's clock. [promises.md: 1, Not promised; api.md: Paused machines]
- E60. (!) B5, B9, K2, L2, L9: A reliable answer can list running workers as `machine_unheard`. A machine unheard for a second cannot be told from a dead one. [promises.md: Not promised; CHANGELOG.md: Upgrading to 0.3.0]
- E61. L2, L10: A threshold under 500 ms lists running workers. [api.md: Silence; configuration.md: Settings]
- E62. (!) L2, L4: A worker that computes for over `silence_threshold` without `busy_for` is `stalled`. So is `hearsay receive` while its output is blocked. [api.md: Silence; cli.md: Messages]
- E63. (!) B9, L6, L11: By default `silent`, `health` and `flagged` go by signs of life, not by state heard. `unheard_for` can exceed `t` for a worker that is not listed yet. Excused workers are never listed. [api.md: Silence; monitoring.md: Health; answers.hpp: Presence]
- E64. L1, L3: Ages can be too long, or unknown. [promises.md: Not promised]
- E65. L17, L25, L21: A watch that falls behind loses changes. The history keeps 2,048 incidents, and it and crash counts start again at a boot. [answers.hpp: Change; monitoring.md: Health]
- E66. L20, L22, L23: Feeder counts are rough. Slow messages are sampled, and count only once read. A `send` that waits for room is not counted. [health.hpp: Feeder; monitoring.md: Slow messages]
- E67. T23: Only a sender's machine knows its stuck channels and every backlog that it feeds. [cli.md: Queries]

Clients, operation and access

- E68. (0.5.0) C6, C7, X9: Each receive ends the last payload's life, so only one thread should receive. In C, no call may run on a handle being destroyed. [worker.hpp: Worker; hearsay.h: top]
- E69. C16, C19, C21, C27: A descriptor may be readable with nothing to do, and must not be read or closed. Short deadlines can end late. The log callback must not block, and default log lines can be dropped. [worker.hpp: fd; api.md: Timing; agent.hpp: AgentOptions]
- E70. P9, P15: An `AsyncWorker` belongs to one loop. A snapshot is read once. Tuples gain fields, so read them by name. [api.md: Python; _snapshot.py: Snapshot]
- E71. F12: While a file with a mistake is in place, no worker or command can start. [operations.md: Changing the fleet]
- E72. F17: An agent that keeps a state over a lowered `max_state_bytes` does not start. [operations.md: Changing the fleet]
- E73. U2, S3: `--safe-to-stop` reserves nothing, so stop one machine at a time. [operations.md: Stopping a machine]
- E74. (!) U8, U16, T9: The upgrade to 0.3 stops the whole fleet, and 0.2 cannot read the new incarnation records. A reboot, or stopping `hearsay up`, first loses 0.2's published state. Ctrl-C of `up` also drops queues. [CHANGELOG.md: Upgrading to 0.3.0; cli.md: Running a fleet]
- E75. U8, U20: Before 1.0, a minor version may change the API and the ABI. [CHANGELOG.md: top]
- E76. (!) U13: A snapshot folder without its manifest is restored unchecked, with only a warning. [operations.md: Published state]
- E77. U18, U23: It does not build with musl. Tests have not been run on aarch64. `make build` needs g++, loopback and 500 MB of files. A wheel lacks the program and the system libraries. [install.md: top, From source, Python]
- E78. U7, U26, U27: `RemoveIPC=yes`, `DynamicUser=yes` or an ordinary user's logout deletes the run folder and evicts the workers. A mount of the fleet file alone does not follow changes. [install.md: The Debian package; operations.md: Containers]
- E79. H1, H13: The dashboard and metrics have no login or encryption. `Host` is checked only on loopback. The dashboard shows one machine's view. [monitoring.md: The dashboard, Prometheus]
- E80. H19, H25, H27: A cut can give two series for a worker. Workers that only receive raise `HearsayWorkerUnheard`. Scaled-in machines must no longer be scraped. [monitoring.md: Metrics, Alerts]
- E81. A4, A6: A machine's workers are not isolated from each other. `worker_group` can read every mailbox and harm the agent. `run_dir` must support access control lists. [promises.md: Not promised; configuration.md: Access]
- E82. A1, F19: A leaked key works until `key drop` has reached every machine. [operations.md: Rotating the key]

## Contradictions

- D1. K29: `api.md` (News) says that each message's news says whether the sender knew more. `worker.hpp` (News) has the verdict `cannot_tell`, which no page in `docs/` mentions.
- D2. M38, P6: `api.md` says that `flush` fails unless all was delivered, and that leaving `with` raises unless all was. `worker.hpp` (flush) excuses a failure that an earlier flush reported.
- D3. M28: `api.md` says that `flush` and `close` can fail with `outcomes_unread`. `worker.hpp` and the Python docstrings list only `timed_out` and `undelivered`.
- D4. M27, M28: `api.md` keeps 512 unread expiry failures for each worker. `CHANGELOG.md` (Changed) says that a channel takes sends until 512 are unread, and omits the 16 of a compact mailbox.
- D5. M21, M24: `promises.md` (told) says that word of a failure survives until it is taken, and names only a reboot, a move and a first start for the flag. `worker.hpp` also drops it past 512 ranges, or 16.
- D6. L1, M36: `api.md` (Questions, Messages that expire), `answers.hpp`, `worker.hpp` and `algorithm.md` say that an age is never short and an expired message is never handed over. `promises.md` and `api.md` (Paused machines) except a hypervisor's pause.
- D7. K12: `answers.hpp` (Claim) says that a row's age stays under 1 s if you keep asking. `api.md` and `promises.md` (2) let asked rows take turns, with an unknown age.
- D8. K19: `promises.md` (Not promised) says that a holder on a third machine is listed even while the subject is busy. `answers.hpp` (Ranking) promises it only once the subject is quiet. That also covers keepers, for which `state.md` has no such condition (S34).
- D9. K27: `api.md` makes a view unreliable when under half are heard in 0.7 s. `answers.hpp` (Coverage) and `monitoring.md` (The dashboard) count those heard within a second.
- D10. K27, K22: `api.md` (Questions) and `CHANGELOG.md` (Changed) make `reliable` false only for the asker's own troubles. `api.md` (Holders and keepers) and `answers.hpp` add others' troubles for `freshest`.
- D11. K2, L9: `promises.md` (1) says that a reliable answer about silence is right. `api.md` (Silence) and `CHANGELOG.md` let it list running workers. `observer.hpp` (silent) lists only those silent for the threshold.
- D12. L15: `configuration.md` says that an optional worker that crashed or was lost is silent. `answers.hpp` (is_excused) excuses any whose `silent_for` is unknown, such as one that died before the asker booted.
- D13. L7: `api.md` says that `closed` means ended with `close`. `answers.hpp` (Cause) also uses it for one moved or retired while open.
- D14. K6, K7: `algorithm.md` (Invariants) and `promises.md` (2) say that a worker learns only from messages and queries. `promises.md` (1) also gives it its predecessor's row.
- D15. S1, S15: `worker.hpp` says that a version synced on all of a smaller fleet survives the loss of any two disks. `promises.md` gives such a fleet only one or two copies. `operations.md` and `state.md` need three disks, with no exception.
- D16. S1, S2: The Python `wait_for_copies` docstrings promise only the loss of two machines. `worker.hpp` and `promises.md` add a power loss of every machine.
- D17. S5: `empty` is "no saved version exists" in `promises.md` and `observer.hpp`. It is "no state was published" in `types.hpp`, and "none is known to exist" in `_queries.py`. `_errors.py` gives it only for a drained queue.
- D18. S9, S10: `state.md` allows `out_of_reach` only if the worker's machine cannot give the state. `promises.md` sets it beside a local version whenever no majority is heard.
- D19. U1, S27: `operations.md` (Deploying) says that a power loss of the whole fleet needs no operator. Under Published state, one machine that stays away then needs one.
- D20. M14: `formats/disk.md` (top) says that other machines make up for the loss of any file in the state folder. `promises.md` fails the messages of a lost spill.
- D21. O7, M7: `CHANGELOG.md` (Changed) says that `delivery_timeout` runs only while no route leads to the machine. `promises.md` and `configuration.md` also run it for an absent receiver.
- D22. O7, O8, F22: `promises.md` (7) keeps a link while any bytes pass, and calls it down after 0.4 s. `operations.md` gives no link where large packets are dropped. `how-it-works.md` adds twice the link's usual time.
- D23. F11, R8: `operations.md` (Changing the fleet) says that agents take whatever `--after` passes. Under Sizing, they refuse it while `run_dir` is full.
- D24. U15, U17: `CHANGELOG.md` says that fleet files need no change. Its step 3 says that some need higher bounds, or the agent may not start.
- D25. N1, U11: `promises.md` (3) treats witnesses that lost their disks as a way for numbers to fall. `operations.md` tells you to replace a witness's disk, or a majority of them, and says of a new disk that the witnesses remember its numbers.
- D26. X1, P1: `api.md` says that C and Python have the same calls. Neither has `Inherit::leave`, `stuck_totals`, `fed_backlogs`, `disk_wait`, `serves_metrics` or a queue's `stuck_channels`. Python also lacks `flush_first`, `begin_close`, `wait_for_message`, the flush interest, a log callback, and `incarnation` in `freshest_all`.
- D27. P14: `api.md` says that `MANUAL` covers all the sender's earlier messages but those of a third handler that runs or raised. `_values.py` covers only those of the same thread or task. `_handlers.py` excepts any that another handler has.
- D28. P13: `api.md` lets another handler's receive confirm for one that has returned. `_values.py` names only the thread or task that got it.
- D29. P2: `api.md` says that other calls wait without limit. `send_to_all` does not wait by default.
- D30. C3, C4, S12: `api.md` gives `no_agent` only at `open`, also while the agent waits for witnesses. `observer.hpp` opens an observer then, and fails `fetch` and snapshots with it later.
- D31. C2: `api.md` gives `name_in_use` for another handle. `types.hpp` and `cli.md` say another process.
- D32. S14: `api.md` and `operations.md` let `publish` fail with `bad_config`. `worker.hpp` lists only `too_large`.
- D33. C6, X9: `worker.hpp` ends a payload's life at `begin_close` too. `api.md` and `hearsay.h` keep it valid until the close.
- D34. A9: `promises.md` says that a worker that scribbles on its mailbox cannot crash an agent. `configuration.md` says that `worker_group` can harm the agent.
- D35. H17: `monitoring.md` says that every `_total` counts from the agent's start. Its tables count `hearsay_worker_restarts_total` from the boot, and `hearsay_send_refusals_total` from the incarnation.
- D36. H20, H25, H26: `monitoring.md` and `ops/alerts.yml` differ. `HearsayWorkerUnheard` needs 11 min, not 10. `HearsayMessagesSlow` needs 1% for a single holdup. `HearsayMachineCutOff` needs a ready agent. `HearsaySpillFailing` also fires on a stalled disk.
- D37. N9: `configuration.md` doubles the resolution above 48 bytes a message. `algorithm.md` also needs 64 KB a second.
