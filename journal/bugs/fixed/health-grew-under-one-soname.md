# A program that was built on an earlier layout loads the library, which overwrites its memory

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), auditing 3cb2bf44
- Test: `formats.abi`, `formats.test_abi`
- Cost: programs that link a shared library are rebuilt whenever the ABI changes

## How it showed

`Health` gained a vector between 0127566e and 3cb2bf44, and both have the soname `libhearsay.so.0.5`. In a program that was not recompiled, `health()` wrote 24 bytes past its result.
`Stepwise` and `MachineStatus` had changed too. The only check covered the C header, and had no release on record to compare with.

## Fix

A soname stands for one ABI. Each release leaves its public headers in `tests/formats/released`, and `abi.py` fails if they give another ABI than today's under the same soname.
The soname has a number of its own, now 6, since two releases can share a version. The file has no other name: `libhearsay.so.0.5.0` would have replaced the one that `.so.0.5` points at.
Python links the library statically, and Go by its soname, so the same rule covers both.

| Option | Verdict |
|---|---|
| `abidiff` on the two real libraries | Needs a second build with full debugging information, and the release's commit, which a shallow clone lacks |
| A stored `abidw` dump | It describes one compiler's standard library on one architecture |
| A tag on the C++ entry points, with a fixed soname | C and Go programs would need no rebuild. But a C++ program would start, and die at its first call |
| A probe that is compiled from each set of headers | Chosen: a few seconds, and 28 KB for each release |

## What abidiff 2.2 does not see

The first probe exported only the three entry points, and **missed `Health`**: the tool did not follow `Result<std::unique_ptr<Worker>>`.
With a function for each public type, a field or value was added to each of the 73 types in turn. It saw 71, and in the other two enumerations no value had moved.
It still missed a changed parameter of a pure virtual method, which has no symbol, and a change from `Result<>` to `Result<Stamp>`, with any option. So the probe defines those methods, and puts each result in a symbol's name. `test_abi.py` has each case.

It sees no change in an inline function's body, or in what a field means.
