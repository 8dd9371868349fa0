# Tasks that fetch in a loop keep every desk, and other fetches hang

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), clients
- Promises: S11, O5, P15
- Test: `SharedDesks.ClientsThatAskAgainAtOnceDoNotKeepTheDesksFromOthers`
- Cost: a desk may stand idle until the client that it is left for polls again

## How it showed

Of 16 asyncio tasks that fetched in a loop, five got over 3,000 answers each, and eleven timed out after 5 s.

## Cause

Nothing queued for a desk. A task gave its desk back and took it again in one turn of the loop, so the others never saw one free. Threads were saved only by their timing.

## Fix

The longest waiter shows itself in the desks' header, and later clients leave it one free desk. Its mark runs out as a lease does, so one that dies holds up nobody.
Letting fewer fetches in on the Python side was rejected: other processes would still starve.

The tests of the desks had slow and stopped clients, but none that asked again.
