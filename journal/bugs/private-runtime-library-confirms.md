# C and C++: if the library has a hidden libstdc++ of its own, a `close` in its host's `catch` confirms the failed message

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), fixes to the clients
- Promises: B4, M3
- Test: `test_a_library_with_its_own_runtime_does_not_vouch_for_its_hosts_catch` in tests/cli/test_endings.py
- Cost: none

## How it showed

A self-contained plug-in closed for a host whose handler had thrown. The message was `delivered`.

## Cause

The fix of [close-without-unwind-tables-confirms](close-without-unwind-tables-confirms.md) trusted every object that needs `libstdc++.so.6`, whichever runtime the library itself had.

## Fix

Each function's unwind table names the routine that handles its exceptions. That must be the library's own, or C's, which catches nothing. What an object links with no longer matters.
