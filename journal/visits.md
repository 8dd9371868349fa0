# Trials on 65 real machines

Three earlier cures of overload worked on one host and failed on real machines. So each large step is tried on 65 two-core machines and a leader, in turn with 3cb2bf44, before more is built on it.

## The small cures, the trace and the standby

One host cannot answer these:

1. Do the trace's stages add up to the measured wait over real wires and clocks, and where does the typical wait go?
2. Do the small cures, and then slices, refuse fewer sends at four times the load, or cost anything at the job's?
3. Does an upgrade by standbys still show in the waits or the polls?
4. What do they do for 128 workers a machine?
