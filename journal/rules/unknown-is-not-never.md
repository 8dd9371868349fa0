# After a boot, a restart or an arrival, a fact is unknown until something proves it

An empty table was read as "it never happened".

- **Hearing.** `Testimony` begins undecided for each worker and stay, unless the last agent had decided, or the worker is new to a machine that was up to date. Only a **recall** decides it: a first canvass that began in touch, and that most of those asked have answered. One bit in `Steady` says so, in the roll and the view alike. It replaces a flag for each machine, which the machine's own view never had, and a timer of half a second. A recall in a minority holds only until most machines are heard again.
- **Dates.** An event is dated by when its own agent saw it made, or not at all. It was dated by when it first left or was claimed, which is a guess that nobody had it before. The agent's 40 sightings are thinned with age, so that an old event still has a date.
- **Superseded knowledge** is in the view, so that the next agent has it.
- **The newest start** comes with a first canvass, from any machine's roster.

## What failed

The first version listed an undecided worker as `machine_unheard` at once. `Grounds.AMachineThatHasJustBootedDoesNotSayWhoWasUnheardBefore` showed that after a reboot of half a second. To abstain is now borne for a second from the last verdict, as silence is.

The superseded table first lay in each group of columns. That added 152 bytes an id to what workers map, and two fleets at the least bounds of 0.2 no longer started. It now has a part of its own, which no worker touches. Reporting a lapse after each restart of an agent was not tried, since every upgrade would then leave previous incarnations `forgotten`.

The random runs missed this family because they excuse answers for some seconds after a boot or move, and their subjects are seldom quiet for longer. tests/sim/recalls_test.cpp asks in every millisecond.
