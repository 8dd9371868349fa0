# In tight bounds a machine can have one desk, where a frequent fetcher starves a snapshot that polls

- Rank: 2
- State: open
- Found by: the developers (models), as what is left of [the one desk](fixed/one-desk-starves-a-polling-fetch.md)
- Promises: S4, S8
- Test: none. `LeanMailboxes.HaveOneDeskUntilTheFleetCannotGoBack` shows the one desk, but not the starving
- Cost: none

## How it shows

A snapshot that is polled every 200 ms gets no state while another client fetches every 50 ms. It takes a machine with one desk:

- one with compact mailboxes in tight bounds, such as 500 x 16 or 3 x 40 by default, until it boots with a record at level 9. A first boot has no record, so this holds in a new fleet too;
- one whose run folder the last release made with one desk, or where it closed the others;
- one within 180 KB of its least bound.

A higher `agent_memory` and a new run folder cure it. It was not staged again on these machines.

## Cause

Slow and quick clients each need a desk of their own. The last release [refuses lean mailboxes with two](fixed/cannot-go-back-after-reboot.md), and the number is fixed when the run folder is made.
