# Which incarnations `freshest` remembers

0.1.2 kept tables for the two newest incarnations that anyone had learnt of. A supervisor that restarted a worker twice so hid the one that
had the state. Each table costs 312 bytes for every worker id, in every worker's bound.

| Option | Finding |
|---|---|
| Four or eight tables | Not built. 2.5 or 7.5 MB more at 4,000 workers, and a longer crash loop still wins |
| A pool of old tables that 64 ids share | Not built. It costs nothing while few crash, but a bad release crashes neighbouring ids together |
| **Three, of which the last outlasts a crash loop** | Chosen. It gives way only to a successor that lived as long as it did, or for a minute |

Counting events instead of time would lose a quiet worker with state to a successor that only says hello twice.

The tables were not enough. In 22 of 900 seeds with restarts and stopped readers, a reader with a backlog went through two restarts of its sender
within 5 ms, and its mailbox had room for only two readings. It now keeps three.
