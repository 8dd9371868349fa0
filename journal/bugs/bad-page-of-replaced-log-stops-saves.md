# A bad page of a log that has been replaced stops all its worker's saves after a reboot

- Rank: 2
- State: open
- Found by: an independent tester (a model)
- Test: none yet
- Cost: none

## How it shows

Promise (S12, S15, J14; operations.md, symptoms.md): repair needs no operator, and after a reboot a worker saves again once its set and the
witnesses are there. `hearsay log restore` and `publish --replace` replace a log, also a damaged one.

Steps: a fleet of one, or of $MACHINES. w0 saves a log, which is backed up and replaced with `hearsay log restore`, or with HOW=publish by
a published state. One page of the replaced log, which is no part of the state any more, goes bad on each keeper. One machine reboots.
From then on w0 saves nothing, though its state is whole and every machine is up. The error says to start or write off those machines.
The agent's log says to run `hearsay log restore`, which does not help either.

## Cause

Cause (read): the replaced head stays as an earlier incarnation's version. SetReading::can_be_copied (src/protocol/state/set_reading.hpp)
wants every version of the members to be available, unless a later head `outlives_earlier`. A replacing commit has that mark only if all
members knew of the damage at that moment (LogReader::try_open, `replaces_damaged_`), and a published version never has it.

CONTROL=1: no page is harmed.
