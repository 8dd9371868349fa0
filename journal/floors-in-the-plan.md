# The memory plan pays for floors first

## The problem

The plan gave all that was spare to send buffers, contacts and rows. Logs, a second desk and the memory for a stall got what rounding left. So 1,000 machines of 8 opened no log, nor did three of 28, though three of 29 opened eight.

## The rule

`pay_floors` runs after the kind of mailbox is chosen, and before any comfort:

| Floor | Size | If it does not fit |
|---|---|---|
| Two desks | 180 KB | One desk |
| A log and its reader | 2 MiB of the agent, 2.1 of a worker | The agent's allowance for itself covers it. For a worker, `fleet check` warns |
| Stretches of logs | 1.5 MiB | These two share half of what is spare, |
| Reassembly | 64 KiB a machine, up to 3 MiB | and give way to commitments last |

Further desks now give way to side tracks too, so 1,000 x 10 has those.

## Options

| Option | Why not |
|---|---|
| Count the log when choosing the kind of mailbox | A fleet that runs at the bound which `fleet check` gave would lose its side tracks at its next boot |
| Have `fleet check` refuse what has no log | Files that the last release passed must still pass |
| Smaller rings in tight bounds | The log room's layout is fixed once it is made, and logs would be slow for good |
| Add the stretches' floor to the store | Tried. It cost twice as much, and the index could take it all, which a test of full indexes showed |
| Always keep a worker's floor free | Tried. The largest burst fell from 7 MiB to 6.5. Send blocks can be taken back, so they borrow it |
| Let them borrow it everywhere | Tried. At 500 x 8 the blocks grew to 4.1 MiB, and the agent paid with a third of its spare bases. They now borrow only where the whole view is mapped |

## What it costs

With default bounds, in MiB:

| | 500 x 8 | 500 x 16 | 1,000 x 8 |
|---|---|---|---|
| Logs that open | 8, as before | 11, as before | 8, from 0 |
| Reassembly | 5.8, from 4.2 | 4.8, from 2.7 | 5.9, from 2.9 |
| Send buffer | 3.0, from 3.4 | 1.4, from 1.7 | 3.0, as before |
| The view that a worker maps | 10.3, from 12.0 | 11.7, from 13.0 | 7.0, from 8.4 |
| Desks | 106, as before | 2, from 1 | 18, from 73 |
| Contacts to lend | | 6,611, from 7,625 | |

## What is left

500 x 16 has no side tracks in 256 MiB. With lean mailboxes they need 311, of which 22 are idle references and 20 are marks that few ports allocate. The rest would have to come from the ordinary pools, which would fall from 3,072 contacts to about 500. That would ruin the main job at that size, unless side tracks were paid for only once a worker used them.
