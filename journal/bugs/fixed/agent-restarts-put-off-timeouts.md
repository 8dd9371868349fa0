# Each restart of the sender's agent starts `delivery_timeout` again, even for a retired receiver

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), whose part was links and large fleets
- Promises: M6, R9, M12
- Test: `EndingWaits.RestartsOfTheSendersAgentPutOffNoTimeout` in tests/sim/ending_waits_test.cpp
- Cost: 2 KB in the view

## How it showed, and its cause

**Takes** an ordinary fault: one restart adds up to a whole timeout, which may be 24 h. No outcome at all takes a crash loop.

**Promise** M6: "`not_delivered` if none starts within the timeout". R9: "messages under way fail". M12 excuses only the time for which the agent is down.

**Seen** With the default 5 s and an immediate restart every 4 s, messages to a worker that never started and to a retired one have no outcome after 40 s: 3 of 3. Control: both `not_delivered` by the look at 8 s, 2 of 2.

**Cause** (read) `Outbound::review` (channels/outbound_reviews.cpp) counts from `Channel::stuck_since`, which is only in the agent's heap, and for an unreachable machine from `context_.started_at`. `is_stranded` does the same. A retired receiver is treated as one that is merely not running.

**The finder's idea for a fix** Keep the time already waited in the mailbox's `SendState`, and add only `kCatchUp` after a start. Fail messages to a retired id at once, since it is void for good.

## Fix

See [the rule](../../rules/a-restart-puts-off-no-timeout.md). An agent that never lives for a second still fails no message.
