# What the fixes of 0.4.0 cost in speed

[Another page](earlier-figures.md#040-beside-030) has the method, and the three runs of 9a225ed against 3758520. Later commits changed recovery, timeouts and when an answer is reliable, and were not measured.

An earlier set, of 58b5d21 against 3758520 on another such machine, agrees. The host took CPU from the first run of 0.3.0.

| | 0.3.0 | 58b5d21 |
|---|---|---|
| The whole job: p99, ms | 5.1, 2.1, 1.5 | 1.9, 1.7, 2.5 |
| Its CPU a message, µs | 74, 75, 77 | 75, 77, 78 |
| Its `wait_for_copies`, p99, ms | 8.1, 4.6, 3.9 | 4.2, 3.7, 5.1 |
| 200 KB messages, GB a second | 0.89, 1.05, 1.22 | 1.27, 1.20, 1.15 |
| 4,000 workers: `freshest_all`, ms | 3.2, 2.8, 2.9 | 3.1, 2.9, 3.3 |
| Their p50, ms | 2.9, 1.6, 1.7 | 2.9, 2.1, 2.2 |
| Their p99, ms | 28, 9.2, 7.9 | 22, 16, 15 |

In both sets, 4,000 workers wait about twice as long at the p99 as in the quiet runs of 0.3.0. That was not traced to a fix, and all the fixes stay.
