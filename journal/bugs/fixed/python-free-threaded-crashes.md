# On a free-threaded CPython, `import hearsay` is a segmentation fault

- Rank: 2
- State: fixed
- Found by: an independent tester (a model)
- Promises: P1
- Test: tests/python/test_import.py
- Cost: none

## How it showed

With a CMake build's package on `PYTHONPATH`, 3.14t died with status 139 and no output.

## Cause

That interpreter loads `_native.abi3.so`, although its objects are not laid out as the stable ABI says.

## Fix

The package raises `ImportError`, with the reason, before it loads the module. To run there would take a build of its own, and locks: the module relies on the GIL to keep a payload alive until it is copied.
