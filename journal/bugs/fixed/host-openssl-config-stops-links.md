# A host's openssl.cnf can stop every link, and nothing is logged

- Rank: 3
- State: fixed
- Found by: an independent tester (a model)
- Promises: H16
- Test: tests/cli/test_openssl_settings.py
- Cost: none

## How it showed

With `MaxProtocol = TLSv1.2` or `@SECLEVEL=4`, no link opened. `VerifyMode = Require` was logged as a wrong key.

## Cause

A context inherits the host's settings, and an error in a dialler's first step was dropped.

## Fix

The agent sets its own greatest version and asks for no certificate, neither of which weakens anything. It then shakes hands with itself in memory, and does not start if that fails. That covers any setting, where a list of overrides would not. A security level is the host's policy, so it is not overridden.
