# Granted room

In 0.1.2 a full queue turned messages away, and then invited all their senders back at once. Memory for reassembly went to whoever came first.

| | 0.1.2 | With grants |
|---|---|---|
| Eight senders of 8 MiB messages, simulated: the least and most that one delivered in a second | 0, 119 | 25, 26 |
| The same with real agents, in 20 s | | 257, 260 |
| 239 senders into a queue of 12 KB, simulated: resends for each message | 3.0 to 3.4 | 0, and 0.003 with the risk described below |
| 31 senders flat out into one reader, on a quiet host: million a second (ZeroMQ: 2.8 to 3.1) | 0.93 on another host, spilling | 6.4 to 7.5, with no spill or resend |
| 239 senders with real agents and a queue of 132 KB | 7 | 0.0002 |

## Not everything can be granted

A first message cannot wait a round trip, and 4,000 senders cannot each have a reserve. So, as in Homa, a little goes without a grant: one message and
32 KiB on a channel, and an allowance on a lane. It uses only room that nobody was promised, and may be refused. Refusal was already safe, so grants need
not be: one that lapses costs a resend. That lets a grant be a lease, and a dead machine keeps its room for 100 ms and four round trips.

We first scaled the ungranted bytes down to a 64th of the ring. With a ring of 36 KB, a fourth small message in flight then waited for a status, and the longest
wait of a calm fleet was 50 ms where it should be 8. It showed only because a test of healing failed by 1 ms. It is now an eighth.

## Requests say what is waiting

A standing window for each sender has no races, but leaves unused grants in the way when 240 senders share room for 100 letters. So each run of a busy channel says
what is behind it, and room is granted ahead of need only while nobody else waits. What is left of a grant that cannot hold the next letter is given back, or such
remains could add up to the whole queue.

Shares were at first a ring divided by all claims. After one stall every sender had a claim, and each kept it by trickling three messages a round trip. Backlogs now share only
with those that wait, and while the queue is short any claim may send a little at its own risk. That amount halves with each refusal and grows slowly. Without it,
63 senders to a ring of 36 KB never recovered from a stall of half a second: their p99 stayed at 478 ms, where it had been 5.

Reassembly has the same danger: lanes that each hold part of a record. A grant is for a whole record first, and reaches further only while the largest record would still fit.

## When to spill

A reader that keeps up, but is slower than its senders, should make them wait. One that does not should get its quota on disk. The age of the oldest letter cannot tell
them apart: after one hiccup it stays high for as long as senders are let in. So the test is the reader's pace, a ringful in 100 ms. A reader that is fast again is granted half
of what it reads until its backlog is gone. Grants to a slow one are sized to 200 MB a second, which replaces the [budget for backlogs](backlogs.md).

## The price

Room is reserved for a round trip, and needed for an instant. So a tiny ring limits the rate: with `max_message_bytes` at 4 KiB, 239 real senders got 32,000 a second through
its 12 KB. In the simulator that was 45,000, where 0.1.2 got 190,000 by resending and spilling. A ring is now at least a 4,096th of `agent_memory`. With that, and
sending at their own risk, the real senders get all their 200,000 a second, for 0.002 resends each.

A backlog fills at 310,000 to 350,000 messages a second on one host, where the budget gave 720,000 to 770,000. Twice the least grant gave 2.4 million, which is no pace at all, so it stays.
