# Python: a callback that raised has its message confirmed, if the loop that caught the error is written in C

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), clients
- Promises: B4, P13
- Test: `test_an_error_that_a_dispatcher_in_c_has_caught_is_not_dealt_with` in tests/python/test_callbacks.py
- Cost: an error that the program catches around compiled code outside the standard library does not count as dealt with

## How it showed

A callback of GLib's loop raised. Its next receive confirmed the message.

## Cause

Compiled code has no frame, so the next frame out, which was the program's, passed for the catcher.

## Fix

That frame must stand where a catch could have led, and must not be known to have called compiled code other than the standard library's plain functions. A loop in C that is called by an expression with no name, under a `try` that leads back to it, still passes.

On 3.11 and 3.12 a frame's offset shows whether it called Python directly, but on 3.13 it does not.
