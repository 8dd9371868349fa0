# A cut-off machine that lost its disk denies saved state, if its file or folder says that the fleet is small or new

- Rank: 1
- State: impossible
- Found by: the author of the fix of [a lone founder](lone-founder-behind-a-cut.md) (a model)
- Promises: none: it is S2's exception
- Test: none
- Cost: none

## How it would show

A fleet of one or two has grown. A founder is cut off, loses its disk, and boots with the file from before the growth, which is not joinable.

## Why no fix exists

With a backup from that time, it has the file, the disk and the silence of an ordinary boot of a fleet that never grew, which must answer.

With an empty disk, they are those of a first start. That half could be closed by founding every small fleet only on the mark of `init` or by `fleet recover`. It was not: each file of one or two machines that starts on another host, as 0.4.0 documents, would then wait for an operator, and the same wrong file would still do harm through a backup.
