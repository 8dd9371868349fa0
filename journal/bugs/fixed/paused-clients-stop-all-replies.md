# Some hundreds of stopped clients keep a server from replying to anyone

- Rank: 2
- State: fixed
- Found by: an independent tester (a model)
- Test: `StoppedAskers.HoldUpNoReplyToAnother` in tests/sim/contact_turns_test.cpp
- Cost: none

## How it shows

One ordinary fault. Promise 6: "a slow, stopped or dead worker holds up only its own channels ... and so do its senders'
messages to anyone else". limits.md says that past 380 urgent peers "they take turns", but no turn comes.

Steps: 6 machines of 100 workers, at the least bound that has room for requests, so a side track has 384 contacts. (So has that of
1,000 x 8 or 500 x 12 with default bounds.) 400 clients make one request each, with no deadline, and are stopped before the server
replies. From then on no healthy client gets a reply from that server, for as long as they stay stopped.

## Cause

Cause (read): a reply that its asker's agent has queued keeps its channel open until the asker takes it, although a reply has no
outcome. An open channel keeps its contact (Outbox::release_channel), so Outbound::send_some finds no place for any other reply.

CONTROL=1 stops only 100 of them.

## Fix

A reply that is in its asker's queue can be lost only with that asker, so it now counts as delivered, and its contact can be folded.

Urgent and ordinary messages need their outcomes, so stopped receivers of those [still hold contacts](../stopped-receivers-hold-contacts.md).
