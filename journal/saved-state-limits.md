# What saved state still cannot do

Each of these was looked at again with the fixes of 0.4.0. They follow from saving on any three disks, with no majority for each save.

| Case | Why it stays |
|---|---|
| A running clone counts as a lost disk | The original and its clone give receipts under one name, and each may answer a survey for what only the other has. A majority for each save would end that, but three machines that are cut off could then not save |
| A clone's original, cut off with two others, saves versions that the clone's higher numbers bury | The same. No word of the clone crosses the cut |
| A fleet of three that retires one machine has two disks | Two disks cannot survive the loss of two |
| A machine that is written off counts as a lost disk | That is what the command says |
| `--safe-to-stop` reserves nothing | Two operators who stop two machines at once make two losses. A reservation would need a consensus |
| After three machines lose power together and one stays away, fetches are `out_of_reach` | Two old disks and the absent machine would look the same, so `empty` could be false |
| A machine that boots saves nothing until most others know of it | It could be a clone: see [never-started-machines-block-saving](bugs/never-started-machines-block-saving.md) |
| Numbers can fall with a lost disk, a clock set back and a witness's lost disk together, and repeat in a clone of a machine's memory | Nothing that remembers the last start is left, or the two are alike in every bit |
| Two changes of witness behind one cut split the fleet | `fleet check --after` now refuses a file with two. Agents cannot, since they may skip a file |

The fetches that failed on 500 machines, while a fifth or a third had lost power, were not reproduced. With a third down, one version in 27 has no copy in reach. Sure answers now also need three of the five witnesses.

## The simulator

It had allowed one copy for any version that was saved near a fault or a change of file. It now demands as many as the smallest fleet that the agent had between the publish and the receipt.
It also had no read errors, changed one machine at a time, gave out every file within 8 s through any cut, excused any lower start on another machine, and never demanded that saving goes on. The planted bugs `unread_is_blank`, `old_home_goes_on` and `never_passed_over` show that it now finds those.
It still cannot tear the read of a mailbox, so a test with two threads covers that.
