# A keeper that slows every save of a log is never replaced

- Rank: 2
- State: open
- Found by: an independent tester (a model)
- Test: tests/bugs/slow-member-keeps-its-place.sh, expected to fail, which CI does not run
- Cost: none

## How it shows

Promise (docs/reference/operations.md): "A machine is replaced in its replica sets when it is unheard for a second, holds up a save for as long, ...".

Steps: five machines. The link of one member of a log's set falls to 40 Mbit/s, while two fast machines stand idle. The worker rewrites its 70 MiB three
times. Each save takes 16 s, where a copy to an idle machine takes 0.3 s. The member keeps its place, unless by chance it makes no progress for a second.

CONTROL=1 slows a machine that is no member.

## Cause

Cause (read): Saving::send_what_is_due moves `lacks_since` up to each `pulling` record, which LogProgress::tick sends for any progress at all. So a
member that syncs one stretch a second is never late, however far behind it falls. SetUpkeep::review also makes no trial for a log.

The script held in its one run on 6d33a37f. Nobody has traced why.
