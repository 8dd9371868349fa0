# A watch is the difference between two answers of `silent`

The roster used to record a change at each place where it moved a worker's flag. A worker's standing in `silent` also depends on whether it is a member, and whether it is optional, and one flag stood for both silent and excused. So each of those could change with nothing recorded.

`Changes` (src/protocol/liveness/changes.hpp) keeps what watches were last told of each member: an incarnation, and pending, alive, silent or excused. `Changes::tell` compares that with the present, and records whatever lies between. The roster calls it after every judgement, and for every worker when the fleet file changes. "Excused" is `Presence::is_excused` itself.

- A restarted agent takes what was told from the ring of changes, or else from the lives in the view. Otherwise it would repeat `started` for all.
- A change of cause alone is no change: a worker that goes from `machine_unheard` to `crashed` has gone silent once.
- `closed` now also tells that a flagged worker was marked optional and need not run.

It costs 16 bytes for each worker id in an agent.

The simulator's `watch` check passed over workers of which the watch had said nothing. It now demands `went_silent` for each that `silent` lists, unless changes were missed.
