# Reads of a log crawl while one of its machines has a slow, busy disk, though two others are sound

- Rank: 3
- State: open
- Found by: an independent tester (a model)
- Promises: J4, and that no backlog delays a fetch
- Test: none yet
- Cost: none

## How it shows

A machine's syncs take 200 ms, and eight of its logs commit four times a second. It is also home to a quiet log of 32 MB. A reader on another machine needs 14 s for that, and one on this machine gets 4 MB in 15 s. 0b717b7d needs 0.6 s at most.

It came with [the fix for busy logs that passed for a hung disk](fixed/busy-logs-pass-for-hung-disk.md).

## Cause

By reading, reads share a queue with writes, each of which syncs up to 16 files in turn, so each stretch waits for a whole job. Such a job used to count as hung, and `PagePulls` went to another keeper. Now a pull stays with its first source, however slow.
