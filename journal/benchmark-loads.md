# The benchmark's loads

Version 0.1.2 was tuned to one load, and was two to three times slower under others. The benchmark now has those others. Its choices:

- **Shapes are options, not tests.** Fan-in, bursts on the clock and chains combine with each other, with any pattern and with outages, so
  that no tuning can fit one of them alone. With all of them off, a seed gives the same load as before.
- **A chain is timed where it starts**, so its time has no clock error. Its starts are an open loop with their own random stream, and only the choice of the next
  worker depends on what arrives. Chains avoid failing machines: otherwise one in six hops would nearly always be lost, and the figure would say nothing about healthy workers.
- **A split is real.** Stopping an agent leaves its kernel acknowledging, and a proxy would add a hop to every wait. `bench/split` takes a port
  off a bridge between network namespaces, and the leader times the gap as it does on real machines. Our first version put two hosts in one namespace, where they listened on the same ports.
- **Messages that cross a failing machine are no longer counted apart.** That figure assumed one route for each pair. Each outage instead has the worst
  second after its end, since a heal was as bad as the cut.
- **Peers run the same code on real machines.** NATS has a server on each host, all in one cluster, which gives it the fewest hops. ZeroMQ's queues are bounded in bytes,
  since 100,000 payloads of 1 MiB would not fit, and its copies of one payload share a buffer.
- **Threads on one handle** cannot know which number the channel will give a message, so each numbers its own, and the receiver checks each thread's order as well as the channel's.

`bench/` at 672ea11 builds against 0.1.2's `src/` and `include/`, with `src/spawn/exit.hpp` added. That is how the two versions are timed in turn under the new loads.
