# Sessions that cannot collapse

Version 0.1.2 sent a lane's bytes in order over one path, went back to the first missing byte after any gap, and
had no congestion control. Figures from the simulator come from `overloads` (`bench/simulated/overloads.cpp`), one run each. The real
ones are from one busy host, with 26 agents in two halves that a token bucket of 20 Mbit/s and a 50 ms queue joins.

[One verdict for a link](one-verdict-for-a-link.md) has since replaced the marks, the lanes' windows and what is called patience here.

## Seeing it

The load across the link is 21% of it, then 210% for 12 s, then 21% again. Nothing is cut or killed.

| 0.1.2 | Messages failed | Goodput, of the link | Last failure |
|---|---|---|---|
| Real | 16,882 of 93,928 | 42%, falling to 5% | 92 s after the overload |
| Simulated | 3,334 | Not comparable | 32 s after |

The simulator had a rate for each path, so nothing was shared. It now has a router's queue that drops, and Reno's windows and
timeouts. At first a closed connection's last bytes skipped that queue, which is why the second row's goodput was above the link's rate
and its collapse milder. Agents short of CPU did not collapse in the simulator: 80 agents with 1.5% of a core each lost nothing at 600
messages a second. Its turns cannot be interrupted half way, and real ones are.

## Loss recovery

The form is RFC 9002's, with three differences.

- **Ranges are of bytes, not packet numbers.** The receiver has them anyway for reassembly, so it keeps no second list. Each piece has a
  timestamp, which the acknowledgement echoes with the time that it was held. So a resent piece is timed too, which 0.1.2 could not do.
- **A loss needs evidence, not a timer.** A piece is lost if the receiver lacked it a reorder time after a later one had come. With a
  timer at the sender, a late piece whose acknowledgement waits for company looks lost. Our first attempt at a quicker timer did resend
  one piece in 1,500 for that reason, until a receiver that has reported a gap answered the missing piece at once.
- **Statuses are acknowledged lazily**, within 100 ms, so their acknowledgement nearly always rides on a message. With 32 messages a second
  in each session, relays passed on 2.03 segments for each message, against 2.19.

All lanes share one estimate of how much longer than its path a round trip now takes. It replaces the factor by which a starved agent
stretched its timeouts. It was a mean at first, and is now the 67th percentile, since a few segments that met a dead machine moved the mean.

## Which congestion control

We had planned one delay-based window, from end to end. It took three mechanisms. The table leaves out one at a time, in the simulator. The link
carries 2,500 messages a second, less headers and bulletins.

| | Received a second | Failed | Longest silence, ms | Links opened |
|---|---|---|---|---|
| All three | 1,834 | 0 | 1,613 | 330 |
| No window for lanes: links' windows push back, and full relays drop | 1,579 | 5,512 | 1,421 | 480 |
| No window for links | 1,845 | 0 | 2,438 | 353 |
| No patience with congested links | 1,281 | 203 | 593 | 744 |

- **Lanes' windows** keep the backlog in senders' buffers, where it is shared fairly and costs nothing. True back-pressure from hop to hop, in
  which a relay stops reading, was not built. With rotation it needs buffers classed by hop, and one full link would stop all that is behind it on
  every link that feeds it. The second row is as near as we measured.
- **Links' windows** only bound how long a bulletin waits behind data. A target of 15 ms, meant to keep the router's queue short, did not stop the
  collapse, and held a link whose delay had risen to 50 ms to 20 KB a second. It would also lose to any other TCP. The target is 100 ms.
- **Patience** mattered most, and we had not foreseen it. Thirty connections in a queue of 83 packets keep timing out, for 200 ms to several
  seconds. Once routes mended quickly, each stall brought copies, detours, link states and a new connection. With lanes' windows alone, goodput
  fell to 300 to 1,000 a second and never recovered.

### Delay alone was wrong

On 125 real machines, a few of which had half their CPU stolen, the loss of a third stalled healthy pairs for up to 8 s. Two of the three causes were ours.
Windows shrank on delays that sending less could not shorten, to 2 KB a round trip, which was below the load. And stalls passed for congestion, so a dead
link swallowed segments for 3 s more. So now:

- A relay **marks** a segment that waits behind more than its link's window, and only a marked round trip shrinks a lane's window. Delay gives the size of the step.
- A link is congested only if its queue **stands**, as in CoDel. Over 300 ms the onset was found too late (1,613 a second, and 219 failed). Over 150 ms, nothing failed.
- A congested link is stepped round after 0.3 s more. Only giving it up waits 3 s.

That cost about 8% of the goodput (1,688 against 1,834), and the first seconds of an overload are still poor.

The real link now fails nothing, with BBR or CUBIC, and carries 1.9 to 2.0 MB of payload a second. The backlog is gone about 35 s after the overload.

### What is left

At 5 Mbit/s, bulletins, rows and headers take about half of the link, and each connection has less than a packet in flight. The real run failed 3,674 of 24,180
messages. It failed 142 once a session's silence was excused while a route leads there, and none once a late bulletin was too. Its goodput stays poor: the longest wait was 82 s. In the simulator, these did not cure it:

| At 4.8 Mbit/s | Received a second, of 600 |
|---|---|
| As it was then | 104 |
| A least window of 512 bytes, not 2,048 | 142, and 3% less on the 20 Mbit/s link |
| No direct links | 181. So a marked, slow round trip now holds them down |
| 20 or 50 ms between small frames on a congested link | 157, 177. Not kept: a link that is wrongly called congested would add that to every wait |

What would help is to send fewer bulletins and rows across such a link.

## A path that is slow whatever is sent

The grid's chaos run broke `healthy_channels_move` (seed 111232) when its proxy was short of CPU. Such a path adds 10 to 200 ms whatever we send. A link compared that with the
least round trip that it had ever seen, so its window and the lanes' fell to 2 KB and stayed there. We suspected that copies of state block the small lane, but they take the bulk lane. Only replies of up to 8 KB do not.

`tests/sim/jitter_test.cpp` has two such paths, each with 25 machines. The table gives the 90th percentile of the wait in ms, and what the simulated 20 Mbit/s link carries under overload, one run each.
The rows marked * leave out the first 3 s.

| | Each path jitters | One proxy stalls | Full link: received a second | Its longest silence, ms |
|---|---|---|---|---|
| As it was | 4,430 | 3,860 | 1,398 | 2,172 |
| No window shrinks for delay * | 245 | 270 | 1,306 | 2,473 |
| An unused window never shrinks * | 3,795 | 2,735 | 1,485 | 2,020 |
| That, and only after three slow rounds * | 645 | 270 | 1,399 | 3,125 |
| A link's least window is 16 KB, and idle lanes regrow * | 455 | 705 | 1,450 | 3,246 |
| A link's target lies above its round trip when nearly empty | 300 | 515 | 1,422 | 1,699 |
| **That, and an unused window keeps an eighth of its usual size** | 275 | 320 | 1,426 | 2,439 |

We kept the last. A larger least window, or slower shrinking, makes bulletins wait longer on a link that really is full. Learning the unloaded round trip does not, since it is measured only where our own queue is short.
With "nearly empty" at 8 KB, the 99th percentile was 710 to 1,050 ms. At 16 KB it was 565 to 650, against about 500 with no windows (both with unused windows kept whole). The real 20 Mbit/s link still fails nothing.

**This did not cure the real run.** On four cores shared with six busy loops, on a busy host, it broke the rule in three runs of seven, and the code before it in two of six. Those runs differ too much to rank the two.
What seems to matter there is the small lane, which still falls to 8 KB. With every unused window kept at its usual size, four runs of five passed, with 90th percentiles of 20 to 105 ms. The fifth met stalls of 350 ms, which broke every variant beside it.
Keeping only the links' and the bulk lanes' windows whole passed one of three. We left the whole-window variant out: `Lanes.TheWindowShrinksForAQueueAndNotForASlowHost` requires a marked, lightly used lane to shrink,
and at 4.8 Mbit/s it failed 57 simulated messages, against none. It did pass on the real 20 Mbit/s link. The root is that a relay marks segments for any standing delay of 10 ms, and delay alone cannot
tell a shared queue from a slow proxy. The kernel's count of retransmissions might, and has not been tried.

## Two faults of the link's window

Both showed only on starved agents. Bulletins counted against the window, so at its least they could keep segments out altogether. And we
skipped samples on an agent that was shedding work, so its windows could never grow.

## 4,000 workers on 500 agents of one host

At 50 messages a second each, on 32 cores, three runs of two million messages. With delay-based windows and those two faults, 100,068, 3,037 and 1,372 failed. All but 15 had in fact arrived,
and were `unknown` because their machines had seemed mute for 5 s. With marks, the mended link window, and no timeout while a route leads to an overloaded machine, none failed. Routes and bulletins
changed in between too, so the runs do not say which step did most.
