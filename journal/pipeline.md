# The pipeline as a test of the API

## The problem

A metrics pipeline on 0.4.0 needed an outbox, deduplication, a ring and a second worker for queries, and still lost a million samples when everything was deployed. [The example](../examples/pipeline/README.md) has none of those.

Copies of samples lost, at 20,000 a second on one overloaded host, one run each. In the first five an aggregator has a million unread. Nothing came out of order.

| Scenario | 0.4.0 | Now |
|---|---|---|
| Deploy by closing | 1.03 million without the outbox | 0 |
| Deploy by draining | 34,351 without it | 0 |
| Deploy everything | 0.97 million with it | 0 |
| A kill | 1.01 million without it | 2,765, of the 4,000 in hand |
| A query behind the backlog | Timed out at 2 s | 3.7 ms |
| From 6 aggregators to 12 and back | 899 without it | 0 |
| 200,000 series | 64,402 | 0 |
| 12 machines replaced | 56 edits of the file | No edit. The six with warning lost 0, and the others 3,885, with 5,463 `unknown` |

## Wrong guesses

- **That `known_by` could say when a round is safe.** A keeper can know a stamp at second hand, or from a message that it has not read. So confirming waits for `hold`, and `known_by` only cuts a log whose loss costs a full pull.
- **That a drain should stop every track.** The keepers pull by request, so a draining aggregator could never confirm its last round. A drain can now cover ordinary messages alone.
- **That "no keepers" means a new worker.** It can also mean that they are out of reach. The aggregator publishes the stamp of its last confirmed round, and a sure `empty` decides.

## Still awkward

A sender that closes while its messages sit in a backlog gets `unknown` for all of them: 950,557 above, though none was lost. After a crash its successor would have had their true fates.
