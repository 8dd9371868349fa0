# `news_about` follows a column, so `news.entries` names a worker that was never asked about

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), knowledge and answers
- Promises: K8, R9
- Test: `ReusedChannels.NewsAboutAWorkerDoesNotNameItsColumnsNextOwner` in tests/sim/reused_channels_test.cpp
- Cost: none

## How it showed

`news.entries` named the next owner of a column whose last owner had been asked about.

## Cause

The names are kept as a mask of columns.

## Fix

The reader keeps their public ids too, and drops the entries of others.
