# A machine without an era listens

## The problem

With 60% of the machines off, a machine that boots finds no majority of the witnesses. It had no links until they returned, so a dashboard or a coordinator on it had no answer just when one was needed.

It cannot simply link. Without an era, nothing orders its words against those of its earlier boots, or of a running original of which it is a clone.

## What it needs

Bulletins say who lives, and are sent whole. But holders, keepers and health are feeds, and rows are pulled, so it must also ask each machine for what came before its boot.

| Option | Finding |
|---|---|
| Bulletins alone | Not built. `silent` would work, but `freshest` would never be usable |
| A link state with no era, and ordinary sessions | Not built. Routes and sessions go by machine id, so a clone would take its original's. And some twenty places read a route as proof that a machine can vote, keep a copy or take a message |
| Copy a neighbour's view | Not built. It is a second way to learn everything, with ages of its own |
| **A running machine asks in its own name** | Chosen |

A repair is already one ask and one answer, which may be lost and is asked again. So the **host** sends the ask as a lone segment, with the id of the listener's link, and hands the answer on. No other machine learns that the listener exists, and a clone listens as safely as any.

## Details

- A host keeps the link among its neighbours, for frames and subscriptions, but never grades it usable. It takes two kinds of record from it, and the listener takes no segment or subscription.
- The listener judges no silence until 1.5 s after it has a host, or until it has heard every machine that has a route. Otherwise the first host's bulletin would make a usable answer that calls all the rest unheard.
- It cannot recall a claim, since that is a remark to all. It takes the feeds again instead.
- Its own workers are `machine_unheard` to it too, as they are to everybody.
- It begins 0.5 s after its start, so most boots make no such link.
- Once it has an era, it takes the holders' feeds again. The first version did not, and then forgot its own worker's long life in a crash loop: other machines list a life as over only once they have heard of the boot.

## How many

The first version let a host take eight, so with over eight booting machines for each that ran, some had no view. But a listener costs its host only the bulletins of the machines that run, and listeners are many only where those are few.
So a listener now takes any free place of the host's 64, and gives it up to a machine with an era. All of them share 2 MiB of queues. Where under a sixteenth of the fleet runs, none takes a spare host.

One simulated run of each, with one worker, and all the listeners booting at once:

| Machines | Running | Listeners | With a usable view |
|---|---|---|---|
| 500 | 200 | 297 | 296 after 3 s, all after 4 s |
| 500 | 12 | 485 | 386 after 7 s, 474 after 39 s, and not all after 54 s |
| 500 | 12, with tips | 485 | All after 3 s |

The slow tail was the search. After its first five seconds a listener tries two machines a second, at random, and few of them both run and have a place. So each greeting now has a **tip**: a running machine to which its sender has a link. Most that answer are other listeners, so word spreads fast.

## What is checked

The staged tests use 9, 40 and 106 machines, and one test uses seven real agents. The fuzzer `listeners` edits what a listener and its hosts send. The random simulator holds a listener's answers only to the rules that bind always, and does not demand that they are usable. No large real fleet has been tried.
