# A successor that stands by

On 499 real machines, each batch of an upgrade gave a second with a p99 of 220 to 340 ms, and most unusable polls came from the asker's own agent's restart.
A batch of a tenth touches 19% of the messages, so the gap must be under about 100 ms to stay out of the p99 of 5 s. The limit is five round trips, about 15 ms.

## Ways to restart

| | Gap, ms | New state | If either dies half way |
|---|---|---|---|
| **Stand by at the lock** | 70, in a trial | None | The other serves, as after any crash |
| Link anew, then swap | About 45, estimated | Two agents of one machine in greetings and routes | Neighbours hold a link to an agent that never served |
| Pass sockets, ciphers and sessions | About 40, estimated | Every lane, tally, base and counter, as a format between releases | A cipher's counter could be used twice |

The first is a stop and a start, which the simulator already checks. It shares only the lock, so it follows an agent that knows nothing of it.

## Decisions

- **It never stops the old agent.** Under Kubernetes it cannot see that process. It prints `standing by`, and the supervisor does the rest.
- **It rehearses the start** with the code of the real one, as far as that changes nothing: both records' formats, the level, the view's version, the plan, the user, the addresses and the room in the run folder. It also refuses where a start would make a new view, since that evicts the workers.
- **Ports that are taken prove nothing**, since the old agent has them. So after a hand-over they are tried again, as by a running agent, and fail no start.
- **It prepares anew when the fleet file or the key changes.** Otherwise it would undo an edit that the old agent has followed, or accept a revoked key.
- **It does not undo an end.** If the machine has left or was superseded, the standby exits too.
- **It tries the lock every millisecond.** Only a signal could call off a wait in the kernel, and the library owns none.
- **Its heap counts against `agent_memory`**, by a look at the old agent's resident size before it is ready. To reserve it in the plan would refuse files that run today. So this is a check at one moment, not a bound by construction.
