# Once busy clients hold all of a server's urgent contacts, no other client gets a turn

- Rank: 2
- State: fixed
- Found by: an independent tester (a model)
- Test: `ContactTurns.BusySendersGiveWayToOneThatWaits` in tests/sim/contact_turns_test.cpp
- Cost: a run of each holder is sent again in a recall

## How it shows

Plain use. Promise 7: "every sender gets a share". faults.md, Overload: "senders to one receiver take turns". limits.md:
past 380 urgent peers "they take turns".

Steps: 6 machines of 100 workers, at the least bound that has room for requests, so a side track has 384 contacts. (So has that of
1,000 x 8 or 500 x 12 with default bounds.) 500 clients make 5 requests a second each to a server that handles about 1,500. After
8 s, 20 other workers make one request each. Those are not accepted for as long as the overload lasts, here 30 s more, and neither
is any request of over 100 of the busy clients. With 300 busy clients and the same load, the 20 are answered in half a second.

## Cause

Cause (read): Port::release_contact folds only a contact that is at rest, and a client with a backlog never is. Inbound::addressee
refuses the others, which have no place in RoomGrants' queue or any other. Nothing makes a holder give way.

CONTROL=1 spreads the same load over 300 clients.

## Fix

Contacts now have [a floor, a line and a recall](../../floor-line-recall.md). A sender that finds none gets a place, and is called back. Once a line has stood for half a second, holders are turned away until their letters have been read.
