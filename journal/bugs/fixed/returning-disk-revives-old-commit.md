# A keeper that missed a rewrite gives an older commit as an incarnation's last

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), on real programs
- Test: `RewrittenLog.*` in tests/sim/log_histories_test.cpp
- Cost: an earlier incarnation's version is no longer given once any machine that is asked has the rewrite, even before that is saved

## How it showed

A keeper was off while a worker saved two more commits, and its successor rewrote the log. It returned and joined the set. `log read --incarnation` then gave the first of three commits as that incarnation's last, on every machine. So did `fetch` for a published version.

## The cause

A rewrite drops earlier incarnations' versions only where it comes straight from its writer, since a head that is merely found may be of another history. The returning disk kept its stale version, and no member had a later one to outrank it.

## The fix

The evidence of a drop was there all along: the trimmed head stays until four later incarnations, or a later trim, have outlived it too. Every machine now tells of such a head, and a lookup that sees one gives nothing for an earlier incarnation (`SetReading::is_outlived`). The same holds once it sees four later incarnations, so a returning home gives no stale fifth one.

After a recovery, and until the worker has saved again, the trimmed head may be of a lost stay that dropped nothing. The earlier version is then given as unsure. At first it was hidden then too, which `Recoveries.AsLogs` caught.

| Option | Verdict |
|---|---|
| A head names the first incarnation that it has not outlived | A new format, which a published successor could not carry on |
| Free the stale copy on any trimmed head | One of another history would then free saves. Hiding destroys nothing |

The stale copy stays on its disk until that incarnation's next commit arrives there, or it is outlived in its turn.
