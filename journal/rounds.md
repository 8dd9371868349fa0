# Rounds, and keeping in step

On [65 real machines](visits.md) most of the typical wait was hand-overs, and two thirds of the CPU did not grow with the messages. The plan was one rhythm for every machine: the agent queues arrivals, all workers run on one timer, and the next slot takes their messages.
**That lost wherever CPU was idle.** So only a machine that is short of CPU has rounds, and the typical wait was cut in other ways.
