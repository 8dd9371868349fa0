# Among 8,000 workers in the default memory, a stalled machine has thousands of messages sent again

- Rank: 3
- State: open
- Found by: an independent tester (a model)
- Test: tests/bugs/reassembly-pool-resends-at-8000.sh, expected to fail, which CI does not run
- Cost: none

## How it shows

Promise 7 (I4; I14: an agent that falls behind does not make its trouble worse). With 7,984 workers in the default 256 MiB, a machine
that its host stalls falls behind, and has thousands to over a hundred thousand messages sent again. With the
same CPU in 512 MiB it keeps up, and nothing is resent.

Steps: `hearsay-lone-agent`, unchanged, with 499 machines of 16 workers at 1,000 messages a second. The real machine's agent and workers
are stopped together for 10 to 300 ms at a time. 256 and 512 MiB run side by side, and the share of CPU is moved until the second just
keeps up. The first's mean wait must not be three times the second's, twice running with the cores swapped.

CONTROL=1 gives both 512 MiB. It needs four cores, and LONE_AGENT=build/bin/hearsay-lone-agent.

## Cause

Cause (traced, and each pool raised alone): the short pool is the *spare* of `Reassembly` (sessions/reassembly.cpp, `spare_bytes`), which
`share_out_heap` leaves at its floor of 128 KiB for all 498 sessions. A source's segments come by several links. After a stall the agent
reads one link's 300 ms before the next's, so pieces are out of order (by reading), and were seen to hold up to 0.4 MB. `ReceiveStream::hold`
drops what does not fit, and `Reassembly::allowance` falls to 4 KiB. Outcomes then wait too, so contacts stay open until the 7,678
to lend are gone, and `Inbound::addressee` drops runs with no counter: those are the resent messages.
3 MB more for reassembly alone ends all of it. 90,000 more contacts, or 12 MB more for streams and links, do not.
