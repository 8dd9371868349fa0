# An outage of the name server makes agents forget addresses

- Rank: 3
- State: open
- Found by: an independent tester (a model), whose part was other systems' reports
- Promises: R26, M10
- Test: none
- Cost: none

## How it showed

With a source after `dns` in nsswitch.conf, an agent that restarted in the outage was not dialled again.

## Cause

The C library then reports an outage as a name that is gone.

## Fix

None was tried. An address could be forgotten only after minutes of denials.
