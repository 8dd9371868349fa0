# The simulator reports lost state when a cut-off agent names a machine whose retirement it missed

- Rank: 3
- State: fixed
- Found by: the simulator, at seed 8073
- Promises: none: the check was wrong
- Test: `MissedRetirement.HoldsUpNoSaveOnceAnyMachineIsHeardAgain` stages the history. It passes with the old check too, since the agent has not changed
- Cost: none

## How it showed

On 734aee68 and on 6f025c17: `seed 8073: lost state: at 11.091875, m3 is missed, though it was safe to stop`. No state was lost.

| At | Of five machines |
|---|---|
| 3.9 s | Nobody hears m2, until 11.7 s |
| 6.2 s | Entry 26 takes the seat of m3, which is retired. m0, m1 and m4 store it, and m2 never gets it |
| 6.5 s | m3 is safe to stop, and is scrapped |
| 7.1 s | The agent of m2 restarts |
| 11.1 s | It logs that too few witnesses are in reach, and names m0, m1 and m3: start them, or write off those that are gone |

## Cause

The check took any agent's naming of m3 for proof that its yes came too early. But m2 sees the same as if all others had lost power before the retirement was decided, and then m3 is a witness worth starting. Its own file retires m3, which shows only that this was asked for.

## Fix

The simulator's operator ignores that advice, if all of these hold:

- The adviser's record still counts on the machine.
- Most of the present witnesses run, with records that do not.
- No agent with such a record has been joined to the adviser for a second.

The machine is then not written off, so the fleet must settle, and give every saved version, without it. Seed 8073 does, with the agents unchanged. No seed that passed before runs differently.

To see that the check is as strict, the operator was made to scrap retired machines without waiting for the yes, and to take that for safe. Of 120 seeds from 9200000, with `--machines 5 --faults retire_machine isolate kill_agent power_loss blackout`, the same 28 failed at the same instants under the old check and the new.

## Not done

The agent could leave out witnesses that its file retires. That would hide the machine to write off where a retirement waits for just that. Nor would it mend the check, since a file may reach a machine only after its outage.
