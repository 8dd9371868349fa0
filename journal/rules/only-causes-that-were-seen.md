# No cause is named that no agent saw

When a later boot of a machine did not name a worker that was last reported running, other machines called it `crashed`. That was a guess: it may have closed just before the power went, and if the "boot" is a clone's, it may still run.

Such a life is now `Phase::lost`. It does not run, so messages treat it as before. Its cause is `never_started`, which means "it has not opened since its machine booted". That is what the machine itself says, so all machines now agree. It keeps its incarnation and its last sign of life, so an optional worker that was lost this way is still silent, and not excused.

| Option | Finding |
|---|---|
| A new cause | Not built. Every `switch` over `Cause` in C, C++ and Python would have to change, for a case that an existing cause describes |
| `close` waits until its report has left | Not built. It cannot wait out a cut, and does nothing for clones |

A program that restarts only `crashed` workers must also restart those that are `never_started`. The history has the machine's loss and return, and no longer a crash for each of its workers.

The simulator's `cause` check and the chaos rule `silent_spares_the_living` both excused a wrong `crashed` after a boot or a clone. Both excuses are deleted.
