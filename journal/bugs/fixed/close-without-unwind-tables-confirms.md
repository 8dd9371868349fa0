# C and C++: a `close` in a fibre, in code without unwind tables, or in a private runtime's `catch` confirms an unhandled message

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), clients, and the model that fixed the clients
- Promises: B4, M3
- Test: `Settling.ACloseConfirmsNothingAndEndsTheIncarnationBeforeItFails` in tests/runtime/settling_test.cpp. [No close confirms now](../../confirming.md)
- Cost: in such code an orderly `close` confirms nothing either, so the last message is `unknown` unless the program confirms it. That includes callers in Rust, Go and compiled-at-run-time code

## How it showed

A program built with `-fno-asynchronous-unwind-tables` closed in a signal handler, or after `exit(1)`. One with a hidden copy of libstdc++ closed in a `catch` block. A fibre closed while another was in mid-message. Each message was `delivered`.

## Cause

The walk of the stack ended early, and having seen no signal and no `exit` passed for proof. The test for exceptions asked only this library's C++ runtime.

## Fix

The walk must reach the two functions of the C library that start a thread or `main`. And each function on the way that can catch or clean up must [share this library's runtime](private-runtime-library-confirms.md).

Asking for exceptions inline, in the header, was weighed. It would be exact for C++, but changes a virtual call, and does nothing for the C API.
