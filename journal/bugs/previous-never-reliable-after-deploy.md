# After one restart of every worker, `freshest_all(previous_incarnation)` stays `awaited` for good about many of them

- Rank: 3
- State: open
- Found by: an independent tester (a model), knowledge and answers
- Promises: A9, A11
- Test: none yet
- Cost: none

## How it showed

With 384 ids, 60 of 380 answers about the previous incarnation were still `awaited` after 20 s.

## Cause

Earlier generations share a pool with a place for half of the ids, and a question about all asks for the lost ones only once.

## Fix

Not tried. A place for each id would add 476 bytes an id, which fleets at their least bounds do not have. But each place holds two generations, so places for one would give every id its previous one in the same memory, and leave 256 for third ones.
