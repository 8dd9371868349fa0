# A machine is left out of the count only on proof

A survey leaves out machines that never started, or one bad host would keep a new fleet from ever being sure. It took three answers with no memory of a machine for proof. But a blank disk remembers nothing, and nor does a machine that was added later.

- A start is on a majority of the witnesses, less two lost disks. So a majority of them must have caught up, or all of four or more must have answered. Their answers [name the machines that have started](../bugs/fixed/late-floor-passes-for-never-started.md).
- A retired machine is never left out on that ground. Nor is one whose id is below every witness's, which may have run before they were added.
- An incarnation record of format 1 accounts for no retired machine. Only 0.2's own run folder shows which were retired before they could have copies.

**Cost.** At a first start with a witness missing, a fetch says `out_of_reach`, not `empty`, until that one starts or is written off. That cannot be won back: a new fleet of four with a host missing looks exactly like three machines with two blank disks and one added. Machines that were retired under 0.2 need a `write-off` if no run folder of 0.2 was left to import.
