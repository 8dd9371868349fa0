# What is confirmed waits for one more entry

## The problem

An entry is decided once most witnesses have synced their votes. It reaches their disks as an entry up to 200 ms later. After a power loss of all, a vote comes back into force only with every witness. So nothing was lost for good, but with one witness away a [retired worker opened](../bugs/fixed/power-loss-undoes-retirement.md), and [a joined one did not](../bugs/fixed/power-loss-undoes-join.md).

## The rule

A witness syncs each entry before it votes on the next, so a power loss can take only the last entry out of force.

- `Registrar` grants any form only once there is an entry after the one that fulfils it, and proposes an empty one for that.
- `Handovers` lets a worker start for the first time in a stay only once it could also start by the entry before. While the record cannot change, it asks only what safety needs. It proposes those entries after a release or any edit too. A first version did so only before a first start, so by reading an edit could have kept a moved worker from restarting.

## Options

These were argued, and not built.

| Option | Why not |
|---|---|
| Write every entry at once | It narrows the window and does not close it, and costs every machine a sync for each entry |
| Wait for the applicant's own disk | That may be the machine which stays off |
| Put votes in force after a boot | A vote may have lost to another value |

## Cost

One `entry_gap` of 20 ms and two syncs for each join, move, retirement or change of group. In a busy record the next entry comes anyway.
