# Large saved state as a log

`publish` stops at 1 MiB, and an aggregator holds hundreds. So a worker is to append records to a log of pages that never change, and a commit publishes a small head as an ordinary version. Terms, seals, receipts and the record stay as they are.

## Where it stands

The [formats](../docs/internals/formats/log.md) exist. Nothing writes them yet.
