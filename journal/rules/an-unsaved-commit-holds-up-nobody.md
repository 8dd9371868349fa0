# A commit that was never saved stands in nobody's way

## The problem

Readers and changes of set went by the newest head that any machine told of. For a value that costs one message. A commit's pages may be on one disk that hangs, or behind a narrow link, or still on their way to their own machine. Five scripts showed heirs, readers and backups that waited for minutes or for ever, and went on at once if the sick agent was killed.

## The rule

A named member has all that was saved. So a commit that it lacks was not, and the machine that alone has it may be taken for silent. Lookups and changes already had to be right when any machine is silent, so promises 8 and 9 need no new argument: that machine is still sealed.

| Where | When |
|---|---|
| A head that waits for its pages is no longer told of as `newer` | After a second |
| A reader's lookup starts again without the machine | If the others have not reached that commit in a second. On the machine itself, only if its disk has hung for four |
| A change of set reads again, and leaves out what only that machine has | After half a second of copying. A later head at a member's gate then makes way, and its pulls are withdrawn |

The machine that a worker has left still hands its commit on by a change of its own, and a plain move still waits for that.

One thing is new: a machine that is passed over still counts as open, so that a read needs no witness. `sets.cpp` holds with that (`PASSES_OVER`), and fails if its answer also counts as heard.

## Options

| Option | Verdict |
|---|---|
| Give readers only what is saved | A successor on the same machine would lack a commit that was milliseconds from being saved |
| Ignore the old machine after any `--force` | It helps neither backups nor a plain move from a hung disk |
| The holder says that it is slow | It knows only once somebody pulls, and that reader is then stuck |
| Leave out every commit that one machine alone has | Unsafe. A member may lack the saved commit because its own unsaved rewrite has outlived it. Only one machine is ever left out |

## Cost

Opening a busy log can take one tick more, 25 ms, when its newest commit has reached no other member yet. A reader gets the saved commit, and not a large one that is over a second from any other disk.
