# Hearsay does not compile with OpenSSL 4

- Rank: 3
- State: fixed
- Found by: an independent tester (a model)
- Promises: U20
- Test: none in the suite, since Debian has version 3. tests/runtime/tls_test.cpp was built with 4.0 from conda-forge, and passed
- Cost: none

## How it showed

`OPENSSL_atexit` was not declared.

## Cause

Version 4 removed it, and no longer cleans up at exit.

## Fix

It is called only before version 4.
