# A log that is resumed near its quota wants no rewrite

- Rank: 2
- State: fixed
- Found by: an independent tester (a model)
- Promises: J7, O8
- Test: `LogQuota.IsNearAfterARestartToo`
- Cost: A state of over half the quota is rewritten once after each start

## How it showed

The example pipeline had a state of a quarter of `log_quota`, and a deploy after each batch. The fourth left the log at 90%. From then on each incarnation wanted no rewrite, failed with `too_large`, and opened again.

## Cause

A rewrite was due half way from the log's tidy length to the quota, and a resumed log counted as tidy.

## Fix

Until an incarnation has trimmed the log, a rewrite is due from half the quota. Below that, any commit of a state within the manual's half still fits, so a restart always helps. Three quarters would have saved a few rewrites, and not given that.

Each test that is named above was seen to fail on 0b717b7d.
