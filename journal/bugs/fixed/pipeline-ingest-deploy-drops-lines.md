# The example's ingest drops the lines of clients that had finished, and exits with 0

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), of the clients
- Promises: O8
- Test: `test_a_stopped_ingest_reads_for_as_long_as_lines_arrive` and `test_an_ingest_that_cuts_a_line_short_says_so` in tests/cli/test_pipeline_hand_overs.py
- Cost: A client that goes on writing holds up the stop for `-give-up`, and the exit code is then 1

## How it showed

Clients wrote 2,000,000 lines and closed, and then the ingest was stopped. Under 140,000 were counted, in 2 of 2 runs.

## Cause

The stop set one read deadline, a second ahead. After it Go fails a read even if the data is in the socket. The scanner also gave the line that was cut short.

## Fix

The second is one of quiet, and a client that is cut off decides the exit code. `CloseRead` was the other option, but it gives an end of file whenever the socket is empty for a moment, which hides the loss.
