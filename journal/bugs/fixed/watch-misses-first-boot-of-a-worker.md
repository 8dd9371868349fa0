# A watch drops a start, with no `missed`, if a machine got its first worker and rebooted while the watcher's agent was down

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), who tried [the fix for reboots](watch-skips-start-before-move.md)
- Promises: A19
- Test: `AMachineWithoutWorkers.*` in tests/sim/presence_test.cpp
- Cost: one `missed`, mostly needless, when a machine first has a worker after the watcher's agent was down for a second or more

## How it showed

The watch gave one start of two.

## Cause

The view has a machine's boot only with its workers. So a new agent took the second boot for the first.

## Fix

After an absence of a second or more, an agent says `missed` the first time that a machine without workers speaks for one. A first form did so only while catching up, which left out a machine that was unheard just then. Keeping every machine's boot in the view would not cover one that also joined meanwhile.

The same gap was there for a watcher behind a cut, if the new boot's roll came before the worker's entry. A boot whose first roll has workers is now compared with the last one that was heard, with workers or not.
