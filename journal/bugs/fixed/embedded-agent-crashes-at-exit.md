# A program with an embedded Agent in a global, or that calls `exit`, dies of SIGSEGV at exit

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), clients
- Promises: C25, C26, X12
- Test: `test_an_agent_never_outlives_openssl` in tests/cli/test_embedded.py
- Cost: OpenSSL does not free its memory at exit in a program that hosts an agent, unless the program used it first

## How it showed

A program that kept its `Agent` in a global died of SIGSEGV after `main` in 19 of 20 runs, whenever a handshake was
under way.

## Cause

OpenSSL registers its cleanup with `atexit` on first use, so that ran before the destructors of earlier globals, while
the agent's thread still used it.

## Fix

`OpensslUser` tells OpenSSL not to clean up at exit. If the program has used OpenSSL before, that is too late, so agents
are also stopped from `OPENSSL_atexit`, before anything is freed. To stop them from a plain `atexit` in all cases would
take the agent from a worker that flushes in a later exit handler. No other object of the agent's library has a static
with a destructor. The test failed before and passes now. The script and its control hold.
