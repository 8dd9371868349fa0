# Simulator seeds that fail, and are not traced to a fix

A seed gives the same run only on its own commit. None of these showed lost state or a false outcome.

| Commit | Seed | Check | What is known |
|---|---|---|---|
| 05039e0 | 100507445 | `false state flag` | It follows a pause that was made up beside a clone whose clock was ahead |
| 05039e0 | 100511842, 100519087 | `stale freshest` | `unheard_for` is 2 ms past the check's slack of 50 ms, on links of 5 to 10 ms |
| 05039e0 | 100513788, 100518659 | `feed age` | A keeper is needlessly `behind`, among 35 machines with pages of 32 bytes |
| 05039e0 | 100519430 | `stale freshest` | No runner-up is on a third machine. Not traced |
| 41a954f | 103002659 | `unreliable` | Not traced |

Of 20,000 seeds in a row on 05039e0, from 100500001, seven failed. One of those, 100515249, is [fixed](bugs/stale-mark-admits-moved-sender.md).
