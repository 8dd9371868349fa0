# Links that mend

Three faults of the network below a link left an agent waiting for ever, with nothing in its log.

## A path that drops large packets

With a wrong MTU and no ICMP, small packets pass and full ones vanish. TCP then stalls at the first full packet. The agent
noticed that, dialled again, and got through, since a handshake is small. Each new link carried a few signs of life before it
stalled too. So the machine was always heard, and its messages never timed out.

| Option | Verdict |
|---|---|
| Count links that stall soon after opening, and hold the next one down | A guess from symptoms that congestion has too. Each try still takes messages with it |
| Redial with a small `TCP_MAXSEG`, which would make the link work | Not built. A filter that sees packets before the card cuts them up, as `nft` does on a virtual device, would still drop them, and the link would crawl at one segment for each timeout. The fault is the operator's to mend, and is better named than hidden |
| Send a full-size probe after the handshake | Costs a round trip, or else the acceptor opens a link whose own direction is untested |
| **Pad each end's first flight of TLS to a full segment** | Chosen. No state and no extra round trip, and the protocol above never sees such a link |

The padding is the socket's own segment size, up to 9,000 bytes: about 3 KB more for each handshake on Ethernet.

The log line needs to tell this from a dead or paused peer. A dead one does not accept the connection, and a paused one's
kernel acknowledges the bytes. So a dial that connected and still has unacknowledged bytes after 100 ms has stalled, and the
second such dial is logged. Both ends dial, so whichever direction is at fault, one of them says so.

Two machines in a network namespace, with `nft` dropping packets over 1,400 bytes, and one message of 5,000 bytes:

| | Outcome | Log |
|---|---|---|
| 0.1.2 | None until the program gave up, after 30 s | Nothing |
| With the padding, at an MTU of 1,500 and of 65,536 | `unknown` after 8.2 s | The cause, after about 1 s |

We expected 5 s, the `delivery_timeout`. The other 3 were the stalled link's last: small frames kept coming the other way until it
was closed, and the timeout counted from when the machine was last heard. It now counts from when the machine stopped answering, and the same run took 5.1 s.

## A dead first address

A dial tried a name's addresses in turn, half a second to a second and a half each. But the dialler above it gives a dial up after
200 ms while there is a way round, and the next one started from the first address again.

Racing all addresses (RFC 8305) would double the sockets of every redial during a cut. Instead the agent remembers the order:
an address on which a dial ended unopened, for whatever reason, goes to the back. That also covers an address that accepts
connections and then says nothing, which no race of `connect` calls would.

## No name server

Every dial began with a lookup, and nothing was cached, so that a machine that moves is found at once. A link cut for a moment then
stayed down as long as DNS did. `getaddrinfo` gives no time to live, so a cache that expires would be a guess. Each dial still asks, but
waits only 50 ms if there is an earlier answer, and uses that one if the lookup fails (RFC 8767). A stale address is harmless: the key and
the greeting refuse any other machine that has it now.
