# Other users, and other systems

## Who may use a run folder

Even `hearsay silent` had to run as the agent's user, who can read the key. Operators want two levels: applications
that run workers, and people who only look.

| Option | Finding |
|---|---|
| One group, with a setting for what it may do | A file has one group, so the two levels could not exist together. Changing a file's group also takes `fchown`, which the unit's filter refuses, and membership of that group |
| A socket on which the agent checks the peer's credentials and passes descriptors | Clients could not open, or follow a new view, while the agent is paused or down |
| **Access control lists on the same files** | Chosen. tmpfs has them, and nothing changes for a fleet that names no group |

Clients used to trust a folder because it was their own. Anyone can make a folder of that name in `/dev/shm`, so with groups
the fleet file must also name the agent's user. The key file's owner would not do, since a Kubernetes Secret belongs to root.

We first meant to let everyone read the agent's lock, which clients test to see whether it runs. But a descriptor that is
open for reading can take a read lock, and that would let one who may only ask keep the next agent from starting. Other
users go by the agent's pulse instead. `fetch` needs the worker group, since it writes to shared memory and returns payloads.

## The key as a Secret

Kubernetes mounts a Secret as root's, and a pod that is not root reaches it through `fsGroup`. So a key that root owns may be read
by its group, and any other by nobody else.

## The agent's share of CPU

`Nice=` ranks a process only within its control group. `CPUWeight=` on the unit would have done no better: systemd puts the
instances of a template in a slice of their own, where the agent has no sibling. The weight is on a top-level slice instead.
The units are checked with `systemd-analyze`, but have not been run under a real systemd.

## Programs that the tests need

Debian's `prometheus`, `nats-server` and `serf` packages each start a server when installed. Other package managers have such programs,
but a user's Debian has no client for those. So the package is downloaded and unpacked into the build folder, which needs no root.

## Building elsewhere

`make test-systems` bootstraps a temporary Debian for each system. With five jobs for each, on a busy 32-core machine, the two took
173 s side by side, and 13 minutes of CPU. It compiles unoptimised, so warnings that need the optimiser are not seen there.

We expected to run an exchange on aarch64 under QEMU. Its user mode lacks `epoll_pwait2`, in both 7.2 and 10, so only commands that
need no agent are run.
