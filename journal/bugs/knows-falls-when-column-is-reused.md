# A running worker's `knows(q)` falls to nothing once it hears from the next owner of q's column

- Rank: 3
- State: open
- Found by: an independent tester (a model), leads from reading
- Promises: K2, K3
- Test: tests/bugs/knows-falls-when-column-is-reused.sh, expected to fail
- Cost: none

## How it showed

A worker's `knows(old id)` went from event 2 to nothing, once it had heard from the column's next owner.

## Cause

A row has one cell for a column.

## Fix

There is none within the bound on memory. A running worker would have to keep a stamp for every id that it ever heard of, and send them all, while any number of workers may come and go. Columns are reused so that it need not. Keeping the last few owners only puts the fall off. The answer overstates nothing, and the manual already says that an old id answers as one that never started.

A second reading agrees. With R workers retired, a worker that heard from each must tell apart every vector of R last events, which takes memory in proportion to R, and R has no bound. Refusing to reuse a column while any running worker knows of its owner bounds R, but one lasting coordinator would then stop all joins. Answering with the greatest stamp, or with the retired worker's last from the record, never falls but overstates, which is worse.

## A second look

A reviewer (a model) noted that the stamp must go, but the false answer need not: "nothing" reads as "never heard". The id shows that its column has passed on, so `knows` could give a distinct `forgotten`, which ranks above every stamp and names no event. That changes the result in every language, and has not been tried.
