# Machines that have booted need three disks of every quorum

## The problem

Promise 8 lets any two disks be rolled back, and nothing on a disk shows that. An absent machine is not one of the two. So machines that have all booted know of a decision only if three of them took part in it. Some rules took fewer, and gave old versions as sure. Another took every witness where fewer would do.

## The rule

- **Reading.** Booted witnesses are enough if they share three with every majority. That is all of five, all but one of six or seven, and all but two of eight or nine.
- **Growing.** Two of three witnesses decide only while no other machine is in service. If they unseat the third, the fleet takes no new machine until that one has synced the entry, or is written off.

## What the models say

| Rule | Search | Result |
|---|---|---|
| Four of five booted witnesses | `record.cpp`, `ALL_BUT_ONE` | An entry gets two values |
| Five of six | `WITNESSES=6` | Holds: 17,060,851 states, and 48,944 with one round and a reader |
| Five of seven | `ALL_BUT_ONE WITNESSES=7` | An old record passes for the latest |
| Two booted members end a set's term | `sets.cpp`, `TWO_DISKS_SEAL` | A sure fetch misses a saved version |
| Growth as above | `growth.cpp`, `MACHINES=5 ENTRIES=8` | Holds: 6,645,874 states |
| Growth past an unseated third | `CLAIMS_ARE_IGNORED` | An old record passes for the latest |
| Two of three decide whenever three are in service | `ANY_THREE_ARE_THE_SAME` | The same |

The fourth row limits every design of the record. Two members are clones, and their originals run on with the absent third behind a cut. That side is a whole set, which answers surely without witnesses (S5, S14). The search even gives the clones the version that only the third may have. So a worker whose set lacks a member cannot save after a power loss, unless every sure fetch asks the witnesses.

## Options for saving with one machine absent

| Option | Finding |
|---|---|
| Each entry takes four of five disks | Safe, but two witnesses that die together stop the record. Not built |
| **Fleets that mark six witnesses or more spare some** | Built. It costs other fleets nothing |
| Seven seats by default | It would spare one absent witness in every fleet of six or more, for the workers whose sets are whole. It changes R3, makes a founding wait for seven machines and a boot for four, and most staged tests count on five. Not built, and the one left to try |

## A wrong guess

*The rule for growth only has to cover a third machine that was dead when it was retired.* One that voted for its own retirement and for its successor, and then died, left [the same hole](../bugs/fixed/retired-third-misses-its-successor.md).
