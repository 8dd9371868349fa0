# A shorter manual

## The problem

The manual had 58,472 words at 3cb2bf44, and 62,088 at b8012b47. Each fix had added a sentence, often on several pages. The aim was at most 40,000, counted as before:

```sh
git ls-files 'docs/*.md' | xargs cat | wc -w
```

## What went, and where it stands

| Cut | Now stands in |
|---|---|
| Tables of calls, options, fields and error codes | The public headers |
| Tables of commands and their options | `--help` |
| When each alert fires | `ops/alerts.yml` |
| The parts' inner workings, and the meaning of each field of shared memory | The folders' own pages, and `src/ipc` |
| The list of the simulator's checks, and of the chaos faults | Their code |
| Older runs on one host, and the fixes of 3cb2bf44 | [Earlier figures](earlier-figures.md), [earlier releases](earlier-releases.md) |
| Every call's time through every interface in 0.3.0 | Only the history. Six rows stay in the benchmarks |
| Rare refusals whose message names the cure, such as most of `restore`'s | Those messages |
| Minor fields of the benchmark's output, and the dashboard's keys | Only the code |

The promises are unchanged, but that a *cut* is now a *partition*. Every byte layout is kept. *Set* became *replica set*, and the glossary gained the words that it lacked.

## What was weighed

- **Dropping the table of metrics** would save 1,400 words, since each has its help in `/metrics`. It stays: a test demands its rows, and an operator searches it before any agent runs.
- **Moving the formats beside their code** would meet the count and shorten nothing. They stay, and are a third of the manual.
- **The first draft lost or blurred about sixty bounds, conditions and upgrade steps** that no header states, such as the dashboard's check of `Host`. Two more readings of the old text, page by page, put them back. Nobody else has compared the two.
- **Leaning on `--help` showed a mistake in it:** `init` said of four settings that they follow the fleet's size.

The price is that a reader of Go or Python must open a C++ header for a call's finer points.

## Words by page

| Page | Before | After |
|---|---|---|
| benchmarks | 1,787 | 1,056 |
| concepts | 1,197 | 1,192 |
| internals/README | 132 | 141 |
| internals/algorithm | 987 | 681 |
| internals/benchmark-method | 2,986 | 878 |
| internals/formats/difference | 1,497 | 991 |
| internals/formats/disk | 1,962 | 1,479 |
| internals/formats/log | 801 | 651 |
| internals/formats/owners | 198 | 198 |
| internals/formats/record | 2,320 | 2,168 |
| internals/formats/shared-memory | 2,996 | 1,254 |
| internals/formats/snapshot | 643 | 643 |
| internals/formats/wire | 5,408 | 5,404 |
| internals/glossary | 393 | 248 |
| internals/how-it-works | 2,705 | 1,308 |
| internals/testing | 2,773 | 869 |
| known-issues | 941 | 942 |
| promises | 1,172 | 1,172 |
| reference/README | 219 | 72 |
| reference/api | 1,247 | 632 |
| reference/c | 311 | 141 |
| reference/cli | 1,817 | 402 |
| reference/configuration | 1,856 | 1,220 |
| reference/faults | 1,695 | 1,593 |
| reference/go | 368 | 229 |
| reference/install | 648 | 429 |
| reference/interface-times | 1,928 | 0 |
| reference/joining | 1,450 | 833 |
| reference/kubernetes | 450 | 363 |
| reference/limits | 915 | 530 |
| reference/logs | 624 | 404 |
| reference/messages | 1,667 | 897 |
| reference/monitoring | 4,000 | 2,575 |
| reference/operations | 3,605 | 2,104 |
| reference/python | 657 | 361 |
| reference/questions | 1,767 | 1,012 |
| reference/state | 1,430 | 806 |
| reference/symptoms | 1,527 | 870 |
| running | 1,345 | 1,338 |
| tutorial | 1,664 | 1,598 |
| **All of docs/** | **62,088** | **39,684** |
| The same, without table bars and other bare marks | 55,682 | 35,761 |
| The README | 780 | 872 |
| The changelog | 5,453 | 1,764 |
