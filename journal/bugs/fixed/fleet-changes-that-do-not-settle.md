# Some simulated changes of the fleet do not settle

- Rank: 2
- State: fixed
- Found by: the models that built the record and mended the answers
- Promises: promise 8
- Test: the simulator, with those options
- Cost: none

## How it showed

| Options of `hearsay-sim` | Failure |
|---|---|
| `--machines 4 --faults old_disk` | `unsaved state` in 28 of 80 seeds |
| `--machines 7 --faults change_in_outage isolate partition` | `copies` at seed 46 |
| `--machines 7 --faults lose_most power_loss clone_machine partition kill_worker kill_agent add_worker` | `no progress` at seed 515000059, on b60b6945 |
| `--seed 880000000 --count 2000`, on 879dc418 | `unsaved state` at seeds ending in 0580, 1137 and 1750, and `reused` at 1524 |

## Cause

A replaced disk saves nothing until the record admits it. The one run of the first row that was traced awaited a recovery, which the simulated operator gives only after the heal. The other rows were not traced.

## Fix

[Named sets](../../named-sets.md) replaced the protocol. The first row was the check's fault: once most witnesses have lost their disks, the manual demands `fleet recover`. `unsaved state` now lets such a save wait, but only while its publisher is told `too_few_witnesses`.

The options of the first three rows then passed 80, 60 and 40 seeds. The seeds of the last row give other runs now, so those were never traced.
