# A hand-written line about a joined worker is ignored, and the manual does not say so

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), of the fixes of the clients and the operator's tools
- Promises: R1
- Test: none: only the manual changed
- Cost: a line about a machine or worker that joined must have its `edits`. The log does not say that one was ignored

## How it showed

A line with the right name, id and machine, but no `edits`, retired nobody, in 3 of 3 runs.

## Cause

It is the price of [telling namesakes apart](old-file-retires-namesake-after-refounding.md): such a line is just what an old file has. The manual still had the earlier rule.

## Fix

The manual has the rule, and says to copy the line from `hearsay fleet show`. The finder's script still fails, since the agent does not log it.
