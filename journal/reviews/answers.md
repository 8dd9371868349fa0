# Review of the answers, since 0127566e

A model that wrote none of the code read the docs, headers and checks of questions, watches and health.

| Change | Verdict |
|---|---|
| The manual of questions and health, against promises A1 to A19, H2 and K1 to K15 | None is weaker, but for the next row |
| Promise 2 excepts a reused column | [The argument](../bugs/knows-falls-when-column-is-reused.md) holds |
| `Holder::age` counts from when the event was made | Longer, so still never short |
| `minority` also for two booted machines of a joinable three | Wider than A2's words. It is the cost of a fix for saved state, and the manual has it. The simulator's `unreliable` [now allows just that](../seeds-that-fail.md#three-more) |
| The simulator's `watch`: one untold life excused every later `missed` | Too wide. [Narrowed](../bugs/fixed/watch-skips-start-before-move.md#the-simulator) |
| Its `watch` allows `missed` at a retirement or a new count that was out of touch | Right: the agent cannot know more |
| Its `unreliable` leaves out 400 ms after a clone that looks like a pause | Right. The check's own model finds the clone |
| Its `unreliable` for `freshest` | Stricter: three may be left out of any answer, and only `forgotten` and `excluded` are excused. It still passes over a subject with an unchecked keeper |
| Its `cause` for a machine that holds its own worker back | Right: that machine has no record, and cannot vouch |
| Chaos excuses a first answer from an old row above 1,024 ids | As K11 has it. It now also demands that a repeated question is fresh |
| `Checker.ARejectionExcusesOnlyItsOwnMessage` | Stricter. Both bad records must now break a second rule too |
| `RestartedWatch`, in place of `AddsUpOverRestartsOfTheWitnesses` | As strict, with the same limits, for a machine that is heard or retired. The old case, an unheard machine in service, demanded what deleted a running worker's state, and now has the opposite test. So witnesses that keep restarting put that removal off |
| Its `watch` allows each agent one `missed` for each reboot, and each but the first one more | Right. A new agent repeats the `missed` of a boot in which nothing has started, and says one for its own absence. It is a bound on the count alone, and `reboots` counts the asker's too, so a few needless ones can pass. With no reboot and one agent it allows none, and the demand for a `missed` is unchanged |
| The fixture `PublishedState` waits for the record's first entry on each machine | Right. Before that entry no fetch is promised to be sure. It waits for a condition and fails if that never comes, and no assertion or limit changed |
| Its `stale freshest` excuses an age by a wall clock's gain within the age that it would allow | Right. The product asks about its own bound of the age, which may be too long by that same slack. The excuse grew by the slack alone, and an age that is too short is still never excused |

| Page that says "impossible" | Verdict |
|---|---|
| [pause-first-moments](../bugs/pause-first-moments.md) | Holds until a frame comes. That a fleet of two stays reliable with no frame is a choice, which A2 makes too |
| [asked-rows-go-stale](../bugs/asked-rows-go-stale.md) | Holds. K11 already excepts a starved agent's row, and the ages were true |

Four duplications were reported, in signs_of_life.cpp and three tests. All were real, and are gone.
