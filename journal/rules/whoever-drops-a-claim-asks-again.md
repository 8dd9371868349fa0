# Whoever drops a claim asks for it again

A claimant repeats nothing that its own table has. So a machine that drops a claim by its own view of who lives, or for want of room, is the only one that can know to get it back.

| Dropped | Asked for again |
|---|---|
| A keeper that did not count as alive | From its machine, when it does (`KeeperTables::take_returns`) |
| A keeper that found no place | From the machines that had any dropped, once the table has been short for 0.4 s: a **recount** |
| Holders and readers, while the dead still had their places | From every machine, when an agent that was catching up finds a loss (`HolderFeed::retake_after_late_loss`) |
| Holders and readers, before this machine saw a loss that their own had | Not asked for: the last 1,024 that were turned away are kept, and tried again at a loss (`Holders::place_turned_away`) |
| Holders and readers that were pushed out by one since lost, or for the sake of a doubt | From every machine, for that subject alone: a **recall** (`Holders::make_recalls`) |

A table of keepers has two bounds on what it left out: the best claim, and the best about an earlier incarnation. An answer below its bound is not reliable. Only a recount lowers a bound, so doubt ends when it is settled, and no sooner.
That replaced a timer of 1.5 s, which could be renewed for ever or run out too soon, and a repeat of each claim by a draw of 1 in 50.

Letting silent keepers keep their places would be simpler, but six on a dead machine would shut out the living.
For one round trip after a keeper comes back it is still missing, as if word of its return had come that much later.

The first recount froze the age of each feed that it asked for, so a long one marked healthy keepers `behind` (`feed age`, seed 985). Such a feed lacks no change, so each page now renews it, after the changes that overtook the page have been applied again.
`CrowdedKeepers.ALongRecountLeavesNoKeeperBehind` failed before that. `NoneStaysMissingAfterMoreThanSixCameAndWent` shows the older hole that the draw of 1 in 50 was meant to cover.

Recalls cost little where they were measured. With `return_costs` on 64 machines and 512 workers, a third of which lose power, bulletins took 261 KB/s in the first two seconds, and 254 without recalls. Larger fleets were not run.
