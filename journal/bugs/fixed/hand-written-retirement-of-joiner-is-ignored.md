# A hand-written line about a joined worker is ignored, and neither the log nor the manual says so

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), of the fixes of the clients and the operator's tools
- Promises: R1
- Test: `test_the_log_names_a_line_that_lacks_the_edits_of_a_joined_worker`
- Cost: a line about a machine or worker that joined must have its `edits`

## How it showed

A line with the right name, id and machine, but no `edits`, retired nobody, in 3 of 3 runs.

## Cause

It is the price of [telling namesakes apart](old-file-retires-namesake-after-refounding.md): such a line is just what an old file has. The manual still had the earlier rule.

## Fix

The manual has the rule, and says to copy the line from `hearsay fleet show`. The agent takes up the rest of the file, and then warns of the first line that it ignored only for its `edits`.
