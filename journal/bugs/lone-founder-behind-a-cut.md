# A lone founder that has lost its disk and is cut off denies saved state

- Rank: 1
- State: impossible
- Found by: an independent tester (a model)
- Promises: S4
- Test: tests/bugs/lone-founder-behind-a-cut.sh, expected to fail
- Cost: none

## How it showed

As in [the case without a cut](lone-founder-founds-again.md), but only until the founder meets another machine.

## Cause

A file of one machine, an empty disk and silence are just what that machine saw at its first start.

## Fix

None keeps what 0.4.0 allows: that such a file starts unattended on any host, and again after its disk is lost. Founding only with the mark that `init` leaves would end that. Refusing joiners would keep a fleet of one from growing. A file that lists three machines cannot found alone, so the manual has the founder's file brought up to date.
