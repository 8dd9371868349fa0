# Machines that leave in good order hold nothing alone

A pledge served only its maker, named only those that had gone before, and lived in the memory of every other agent. So anything that happened while its maker was off voided it.

Each agent now keeps the conclusion in shared memory: a set of **leavers**, of which no saved version has all three copies.

- Any two machines may join. A further one joins if it goes with a standing pledge that names all the others, and says that they are leavers to it as well.
- A leaver is marked **back** on its boot, and on any copy, offer, receipt or pledge from it. It is struck off on a second boot, or once it has **settled**: caught up, and learnt the set.
- A survey for debts has missed nothing if every machine either **vouches** or is a leaver to all that do. One vouches only if it has caught up and ruled out a clone, and half of the witnesses must. A leaver that does not answer must be back to nobody.
- A leaver that answers must have had nothing to do with a missing one since it booted or was last settled. At most one of those may have lost a copy since its boot.
- A machine that such a survey counts as a leaver takes the set from it. A machine's first boot makes it a leaver that is back, since it had nothing before.

## The argument

Order the leavers as they joined. Of any three, the last pledged against the other two: what it kept was then on two machines outside the set, and it shunned those two from then on. A version can come to rest on those three in four ways.

| Way | Why the survey sees it |
|---|---|
| A machine ends the pledge | One that vouches has then not let the maker join, or has marked it as back. A later leaver shuns the maker, and now ends no pledge of a machine that it shuns; what it knew before it left is in its own pledge. The maker ignores an earlier leaver, and now a retired machine. One that is retired later [ends the set](../bugs/fixed/retired-word-revives-pledge.md). A leaver that is back reports it. A clone's word counts for nothing until most know of its boot |
| A machine drops its copy on their word | It has dealt with each, so all three are back, and must answer. At most one has lost anything |
| The maker boots, and is bound no more | Half of the witnesses meet the majority that recorded it. It must then answer, and has met none of the missing. Nobody can answer for a boot in between, so a second strikes it off |
| A machine that knew of one of those forgets | An agent's restart keeps the bits, and drops them if its record has a boot that they do not. A machine that boots vouches only once it has the set from a survey, in which it was a leaver itself |

Agents may see different orders. Take the pledge that any of them took last: whoever ended it has since had to do with a leaver, and would need a later pledge to list them all again. The rest follows for the set without its maker.
Striking a machine off is always safe. This argument has had no second reader.

Only catching up uses the proof. A fetch that needs a survey is still `out_of_reach` while three are unaccounted for.

## The tests can fail

| Rule broken | Fails, in `Leaving` |
|---|---|
| Any machine that goes may join | `ThreeThatGoTogetherAreNoLeavers`, `APledgeThatWasEndedBehindACutDoesNotCount` |
| Any machine that has caught up vouches, whoever its leavers are | The same two |
| A machine that shuns the maker may end its pledge | `ALaterLeaverEndsNoPledgeOfAnEarlierOne` |

## Not built

| Option | Why not |
|---|---|
| Ignore answers that hold no pledge | The agent that forgot may be the one that ended it |
| Give each pledge to every asker, and pass them on | They die if all agents restart together, and take a list for each machine |
| Pledges in the incarnation record, ended by a majority | A new disk format, and a minority could never use a shunned machine again |
| A farewell on `SIGTERM` | A yes is often followed by a loss of power |

## Wrong guesses

`LeavingAtRandom` found each of these.

- **A leaver that comes back voids the pledges that name it.** One that started within a second of another's stop kept that one out. Only a later dealing with the maker does harm.
- **A machine that is back can report its own marks.** It learns late of boots that are long over.
- **The end of a pledge should mark those it named.** A machine that comes back may release one whose last words it hears. The maker's own mark is enough.
- **A machine joins when it is missed.** One that reboots within a second never is, so its boot lets it join too.
- **A leaver that is back and unheard has gone again.** It may only just have booted.

## Cost

2.5 KB of shared memory, three lists in each answer to a survey for debts, and two small records between a machine that comes back and each other.
With two or more leavers, `--safe-to-stop` says no everywhere while one of them is back and catching up, since a stop then would leave it waiting.

[The set proves nothing](../bugs/fixed/no-leavers-after-three-go-together.md) once a third machine is away that did not join: it went together with another, or while one was catching up, or it came back and went or booted again before it had caught up. Pledges alone then work as before, until that machine is back or at most two are unaccounted for.
