# Urgent messages pass every queue

Beside a stream on a link of 100 Mbit/s, an urgent message waited 125 ms, and one on a plain TCP connection 5. It waited in its lane, in the link's queue and in the kernel. Above 8 KiB it shared the bulk lane.

## The options

| Option | Why not |
|---|---|
| Move channels that have a backlog to the bulk lane | No change on the wire. But a channel changes lanes only with nothing in flight, so every burst would pause for a round trip, and many small channels would still fill the small lane |
| A short link window while urgent messages flow | The first after a quiet time would wait as before, and the link would lose its share beside other TCP |
| A low `TCP_NOTSENT_LOWAT` | An agent that sends in slots could not refill the kernel in time |
| A second connection | Twice the handshakes, frames and verdicts |

So from level 8 the urgent and reply tracks have a third lane, with their questions, statuses and fates. It has its own queue on each link, its own backlog and its own credit. Ordinary traffic is unchanged. A session costs 0.5 KB more.
A large payload takes it only if the memory is free at once, and otherwise goes as bulk. Outcomes of ordinary messages pass those that wait at their sender, but not those that are already on the way.

**The kernel gets what TCP has on the wire, and 32 KiB or 1.5 ms more.** A link asks how much is unsent when its peer answers, and only if 32 KiB are unread. While the kernel runs dry, the bound doubles in each round trip. A fixed 32 KiB made a fast stream's frames smaller, which a test of frames caught.

## Each alone

| Simulated: the wait of an urgent message, ms | Both | No lane | No bound in the kernel |
|---|---|---|---|
| 64 bytes, beside a stream | Under 16 | Under 16 | 34 |
| 64 KiB | Under 32 | 50 | 34 |
| 64 bytes, to an agent that is offered ten times what it can take | Under 60 | 304 | |

On real processes it is 10.6 and 11.6 ms, beside TCP's 5.2. A link of 1 Gbit/s was not tried, and neither were a stream's rate and a request's round trip on a quiet host.

## A burst that stalled a bystander

Twelve machines burst at one, whose shallow queue drops packets. Their links turn late, and their segments stepped aside through a quiet machine, whose own connection then lost packets too.

| Which segments over 4 KiB may step round a late last link | Bursts of 14 that stalled the bystander | A fetch over a link of 50 KB a second |
|---|---|---|
| All | About half | Passes |
| Only express ones | 1 | 2.7 s, where a test allows 2 |
| Also if the link is delayed | 6, on a busy host | Passes |
| Also if it has never carried 64 KiB in good time | Not run | 2.7 s |
| **Express and bulk** | 0 | Passes |

So a burst of messages over 8 KiB can still stall a bystander.

## A far stream

A stream carried 0.9 MB in a round trip of 40 ms, a third of plain TCP. The receiver offered only half of its spare memory, and a grant beyond that came a round trip late. It now offers all while nobody waits for a grant, and the stream carries 1.7 MB, or 62%. That is about the seven eighths of a ring that a reader grants.
