# From a column's 256th reuse, a closed sender's `unknown` message may be dropped

- Rank: 3
- State: open
- Found by: an independent reader (a model), who gathered it from the journal and did not run it
- Test: none
- Cost: none

## How it shows

From a column's 256th reuse, a closed sender's `unknown` message may be dropped, not sent.

Sources: [closed-senders-message-blocks-reused-column](fixed/closed-senders-message-blocks-reused-column.md).
