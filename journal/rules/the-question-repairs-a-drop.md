# The sender's question repairs any dropped run

A receiver drops a run for many reasons: no room, no contact, a missing base, a row that does not fit. It used to be sent again only if that
path also set `turned_away`, so each new way to drop was a new hang.

An ask now follows its channel's runs down their lane, and carries the first mark in flight. Lanes keep order, so a receiver that has
accepted less has dropped the run, and answers `retry`. The flag remains only as the quick way. Each lane has its own table of asks, since
falling back to the small lane without a mark would never repair a channel whose bulk lane is always full.

Not taken: answering `retry` at once wherever a contact is lacking spins at the pace of the round trip, and is itself dropped when the lane is
full. Rewinding by a timer sends a large message for ever on a slow link.
