# Callers of the metrics port add 20 MiB to an agent's memory

- Rank: 2
- State: fixed
- Found by: a developer (a model), following a lead in the note on keyless hellos
- Promises: R2
- Test: `Server.RefusesARequestOfManyTinyFields` in tests/http/server_test.cpp
- Cost: A request may have at most 100 header fields

## How it showed

64 connections each sent 4,000 header fields of four bytes. The agent's resident peak rose from 25 to 45 MiB. A scrape of 4,000 workers then took it to 52.

## Cause

The limit was on a request's bytes, but the parser keeps about 80 for each field. And every series of a scrape was held as an object until all were written.

## Fix

A limit on fields, and series are written 128 at a time. The same callers now add 0.3 MiB, and the peak after the scrape is 35. What a scrape takes has [its own file](scrape-passes-memory-plan.md).

The test was checked afterwards: with `kMostFields` at 100,000 it fails.
