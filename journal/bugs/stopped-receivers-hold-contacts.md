# Enough stopped receivers keep a worker's messages from leaving for healthy ones

- Rank: 3
- State: open
- Found by: the developers (models), while giving contacts a line
- Promises: I1
- Test: tests/bugs/stopped-receivers-hold-contacts.sh, expected to fail
- Cost: none

## How it shows

A worker has unsettled urgent messages for 335 stopped receivers, in bounds that let its pool of contacts grow no further. Its urgent messages to others then wait until one of those runs or ends. The ordinary track needs about 2,700. It still receives, and its replies still leave.

## Cause

A channel's state between acceptance and its outcome lies in its contact, and only the receiver can end that. The marks of a folded contact have no room for it, and workers of the last release read them. A fix needs a record for each id, of about 30 bytes a port.

The script lowers the pool to 24 contacts, and stops 30 receivers.
