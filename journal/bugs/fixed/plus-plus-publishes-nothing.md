# `hearsay publish ++` replaces the state with nothing, and `hearsay send ++` sends nothing, both with exit 0

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), leads
- Promises: T13, T25
- Test: `test_two_plus_signs_are_text` in tests/cli/test_state.py
- Cost: none

## How it showed

`hearsay publish --as w0 ++` replaced the state with its empty input, and `send` sent nothing. Both exited with 0.

## Cause

CLI11 takes a bare `++` for the end of a subcommand, and drops it.

## Fix

`parse` in src/cli/main.cpp adds a NUL to such an argument, which no real one can have, and every option takes it off again. Putting `--` before it would have made the options after it text. The test fails on 0.3.0 and passes now, and the script and its control hold.
