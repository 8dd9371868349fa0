# Only a worker's own agent says which of its incarnations have lasted

The third place in the standings is for an incarnation that outlasts a crash loop. Each machine took a life to be the time between the first claims that it saw about two incarnations.
That counted a supervisor's back-off, and left out all that happened before a boot. Machines that kept different ones also spoilt each other's answers.

The agent now times each life, from its start to its last sign. One is **lasting** if it was as long as the last that was, or a minute. The roll carries the last three, and every machine gives the third place by that list.
A machine that dropped one before it had the verdict asks for all claims again.

The review proposed one number, the incarnation to keep. A list is needed, since the verdict on the second place must be everywhere before the next claim moves it, and it carries lengths so that lists from before and after a reboot can be merged.
The first version left the subject's own machine without the list after its reboot, and it alone dropped the long incarnation. Repairs now bring the list back.
The simulator found two more holes. A reader with a backlog must keep the reading of whichever incarnation the standings keep, lasting or not. And a machine that never heard of the second, whose holders were all lost, kept another in its place: repairs now name it.

A long life that no other worker learnt of still counts as lasting, and so can keep a shorter one from the third place.
Machines may then keep different ones there, so an answer about a third that is not on the list is not reliable.
