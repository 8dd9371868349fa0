# Only what has changed is a wish

Fleet files and a joiner's options say the same things at every start, and each was taken for a fresh wish. So files undid each other, and boots undid edits.

**Rule.** After the founding, the record is the truth. A line changes it only with a higher count, or once when a running agent sees that line change. A joiner asks only for what differs from its last start, and does so by its own file, after it has started. An edit drops a line only if the record has it just so, and never takes a seat for a mark.

| Option that lost | Why |
|---|---|
| Only a higher count ever wins | It was built first. The manual lets a hand edit leave `edits` alone, and a dozen simulated tests change witnesses so |
| Propose every tie once for each reading | Each restart would still flip fields |
| Leave the seats out of `fleet show` | Once the founders have left, that file would mark nobody, and could not found the fleet again |
| A member makes the entry before it lets a known machine back | After a power loss, that entry needs the machine's own vote |

It costs one thing: a hand edit that no running agent sees must raise `edits`. The log says so.

The simulator missed these because it gives every machine copies of one file, and runs neither the commands nor `Joiner`. Their tests run the real programs, in `tests/cli/test_record_is_truth.py`.
