# A confirmed request with no deadline hangs if its server restarts before the asker has looked

- Rank: 2
- State: open
- Found by: a developer (a model) by reading, and an independent tester (a model), messages and clients
- Promises: U4
- Test: none
- Cost: none

## How it showed

A server confirms a request and dies without a reply. Its successor opens within about half a second of that confirmation, or before the asker has made two more calls. Giving the request a deadline avoids it. The tester showed it with a first start, but it now takes none: the script's control hangs too.

## Cause

A status does not name the reader, so the asker takes the successor for it. [Guessing the other way](successors-reply-is-given-up.md) failed requests that were being answered.

## Fix

Not tried: have statuses of the urgent track name the reader, and keep in the sender's contact where each reader began.
