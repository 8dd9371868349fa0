# Large payloads, and the cost of TLS

Version 0.1.2 streamed payloads of 200 KB and 1 MiB at a half to a quarter of bare ZeroMQ's rate. The aim was at least
its rate, with TLS on. **That is missed**: see [the figures](../docs/benchmarks.md#streams-and-round-trips). This entry says where the time goes, and what was tried.

Two kinds of virtual machine were used, both with 32 cores. A is a quiet AMD EPYC of family 25, with AVX2. B is of family 26, with AVX-512,
and was so loaded that only its CPU times mean anything.

## The cipher

Nanoseconds to encrypt one record in cache, with AES-128-GCM, on B:

| Bytes | OpenSSL 3.0.19 | libgcrypt 1.10 | ipsec-mb 1.3 | `memcpy` |
|---|---|---|---|---|
| 200 | 291 | 174 | 40 | 3 |
| 1,500 | 600 | 461 | 107 | 11 |
| 4,000 | 1,156 | 963 | 237 | 39 |
| 16,384 | 4,099 | 3,655 | 876 | 191 |

On A, the same four sizes take OpenSSL 320, 644, 1,182 and 4,205 ns, and ipsec-mb 86, 388, 977 and 3,966. Version 1.3 uses the vector
instructions only with AVX-512, so there it gains on small records alone. We had measured on B, and expected its gain everywhere.

OpenSSL 3.0 has no code for the vector AES instructions. At 4 GB a second, its cipher alone is as slow as all of ZeroMQ.
The kernel's TLS was not an option, since these kernels are built without it.

libssl cannot use another library's cipher, short of writing a provider, and its record layer copies each byte four times.
So OpenSSL now does only the handshake, and `agent/records.cpp` makes the records, as the kernel's TLS and QUIC stacks do.
They are unchanged on the wire: a test exchanges them with OpenSSL's own layer, across key updates. An open link also no longer
keeps an `SSL` object, or its 33 KiB of buffers. In a stream of 200 KB on B, cipher and TLS fell from 37% of all CPU to 11%.

On 125 real two-core machines under a mixed load, cryptography was then 1.6 of the agent's 16.4 points of CPU, or about 1.7 µs a message. The 2.9 µs of 0.1.2 were
measured with slowed clocks on one host, so the two do not compare closely. The floor of 0.8 is not reached.

### ipsec-mb was then removed

Its release 1.5 has the same soname as 1.3 and a larger key structure, so it corrupts the heap of an agent built with 1.3. It also dies
where the kernel has turned AVX off. Sealing and opening a record of 4 KB takes it 0.8 µs with AVX-512 and 2.1 without, against 3.2 for OpenSSL 3.0 and 1.1 for 3.5.
That costs an agent at most 2.3% at the reference load, and large streams on Debian 12 more. The record layer stays: libssl's takes 4.5 and 2.6 µs.

| Nanoseconds to seal and open, OpenSSL 3.0, best of 30 rounds | 200 bytes | 1,500 | 4,000 | 16,384 |
|---|---|---|---|---|
| The tag through `EVP_CIPHER_CTX_ctrl` | 533 | 1,124 | 2,229 | 7,756 |
| **The tag as a parameter, with the nonce when opening** | 496 | 1,072 | 2,115 | 7,751 |

`CRYPTO_gcm128_*` would skip the lookups of parameters, but is not documented.

## The roofline

Microseconds for each message of 200 KB, from a profile on A, with one thread in each agent, before the chunks described below. Hearsay took 254 µs a message in that run, and ZeroMQ 62.

| Thread | Cipher | Its own copies | The kernel's copy | Wake-ups, TCP and logic | In all |
|---|---|---|---|---|---|
| Sending agent | 67 | 57 | 26 | 76 | 226 |
| Receiving agent | 72 | 29 | 57 | 68 | 226 |
| ZeroMQ's sending I/O thread | | 1 | 19 | 41 | 61 |
| ZeroMQ's receiving I/O thread | | 1 | 27 | 26 | 54 |

So on A, one core's cipher is a limit: it alone takes longer than ZeroMQ does for everything. With no other cost than the cipher, one copy
from or to the mailbox and ZeroMQ's own, an agent would take about 155 µs, which is 1.3 GB a second.

## More cores

So we built pumps: threads that take one direction of a heavy link off the loop while cores are spare. In b6f5558 one thread
sends, and one receives and decrypts. In 2b5fd30 two threads a direction take pieces in turn through both the cipher and the kernel.
GB a second on A, and CPU a message in all processes, two runs each:

| | 200 KB | µs | 1 MiB | µs |
|---|---|---|---|---|
| ZeroMQ | 2.69, 3.23 | 214, 160 | 2.98, 4.45 | 887, 636 |
| **No pumps** | 1.14, 1.38 | 425, 345 | 0.87, 0.97 | 2,161, 1,918 |
| One thread a direction | 1.25, 1.19 | 569, 596 | 0.75, 0.77 | 2,817, 2,585 |
| Two | 1.23, 1.32 | 617, 565 | 0.74, 0.64 | 3,099, 3,352 |
| Two, with the inbox's ring at 5 MiB and twice the link's queue | 1.23, 1.37 | 651, 604 | 1.17, 1.36 | 3,222, 2,837 |
| And with a lane of 4 MiB, and a loop that spins for 200 µs | 1.53, 1.77 | 628, 555 | 1.50, 1.37 | 3,133, 3,560 |

We expected twice the rate, and were wrong for two reasons. Moving 200 KB between two of these cores takes about 30 µs at each end, so with
pumps the sending loop's copies rose to 68 µs, and the receiver's decryption to 78. And each handoff is a wake-up, which in a virtual machine costs about as much
again. With two more stages, the same windows also hold each byte for longer. The best row gains a third, for half as much CPU again and 3 MiB more for each worker, and is still half
of ZeroMQ's rate. On B, where a copy between cores takes 6 µs, three runs in turn showed no gain either. The pumps were removed in 17c8fc2.

## What was kept

- **Chunks.** A lane kept its unacknowledged bytes in one buffer, which slid up to 2 MiB down for each 1 MiB appended. It now sets
  full buffers aside. By itself, with pumps: 1.23 and 1.32 against 1.10 and 1.29 at 200 KB, and 0.74 and 0.64 against 0.63 and 0.62 at 1 MiB. That is less than the count of copies promised.
- **Larger frames** on a link with a large window. They about halve the frames of a stream. Their gain in rate was within the noise.

## What is left

- The inbox's ring holds two messages of 1 MiB, and the reader keeps one of them. So such a stream nearly stops and waits. A ring of 5 MiB gained
  from a quarter to twice the rate in runs with pumps. It was not taken, since every busy worker goes round its whole ring, and so keeps all of it resident.
- A payload is copied three times in the sender's agent and twice in the receiver's. Encrypting straight from the mailbox would need
  lanes and links to hold references, which must outlive a message that is given up.
- Stores that bypass the cache might make copies between cores cheaper on A. On B they did not.
