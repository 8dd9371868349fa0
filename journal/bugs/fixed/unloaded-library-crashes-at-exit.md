# A program that uses OpenSSL, and has unloaded libhearsay after hosting an agent, dies of SIGSEGV at exit

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), fixes to the clients
- Promises: C26
- Test: `test_a_plugin_that_has_hosted_an_agent_may_be_unloaded` in tests/cli/test_embedded.py
- Cost: A library that has started an agent stays loaded

## How it showed

A host that used OpenSSL unloaded the library, and died at exit. This came with the fix of
[embedded-agent-crashes-at-exit](embedded-agent-crashes-at-exit.md).

## Cause

The handler that is given to `OPENSSL_atexit` cannot be taken back.

## Fix

The object that has this code pins itself with `RTLD_NODELETE`, which also covers a plugin that links the static
library. The test failed before and passes now. The script and its control hold.
