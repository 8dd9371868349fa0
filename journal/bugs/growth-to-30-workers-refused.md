# A running fleet cannot grow to 27 workers a machine

- Rank: 3
- State: open
- Found by: an independent tester (a model), whose part was earlier bugs
- Promises: Y4
- Test: none
- Cost: none

## How it showed

`fleet add worker` refused what 0.4.0 took at the default bounds.

## Cause

A running machine that has urgent tracks needs them for every mailbox.

## Fix

None was tried. Added workers would have to do without them.
