# Cases staged on the real programs for 0.5.0

An independent tester (a model) read the code behind each of these, and staged it on one busy host.

## Small fleets that grow

On 1537b7f8, each of these gave a wrong answer at the first try. In all of them the fleet had grown by joins, and the machines that lost their disks booted behind a cut.

| Case | Showed | Since |
|---|---|---|
| A joinable founder of one, with an empty or old disk | A reliable `silent` blamed a running worker, which then opened a second time | Mended |
| One of a pair is replaced by `--join`, and others join through it | A sure `empty` for saved state | Mended |
| A file of three retires two, in a copy that no agent is near; or it gets `joinable = false` | The same | The agent refuses that file. If it stays in place, the answer is still wrong |
| The disk is an image from between `init` and the first start | The same | Only until the host boots |
| Two founders of three, with empty or old disks | As in the first case | Not mended. [The manual](../docs/reference/faults.md#clones-and-lost-disks) states it |

## No find

| Subject | What ran |
|---|---|
| The changelog's steps from 0.4.0 | Eleven fleets of one to seven machines: with moves, retired and dead machines, two lost disks, and a restore of the old backup. Each gave its last two incarnations' states, or the last after a restore. 0.4.0's README program fails at `close`, and says to add `confirm` |
| Requests | Six runs of 40 s, with about 180,000 replies, mixed deadlines and sizes, and askers that stall. Agents were killed or paused, or the link was slow. No reply was wrong, none that had 6 s to come was lost, and no outcome was false. No asker fell 18,000 outcomes behind |
| Moves past the 1,023rd | 340 starts amid boots, lost disks, `take_over` and restores; three reuses of such a column; and 70,000 starts in one stay |
