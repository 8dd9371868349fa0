# Callers without a key add 18 MiB to an agent's memory, and take it past `agent_memory`

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), stress
- Promises: R2, A1
- Test: `Tls.RefusesAHelloThatSaysItIsLong` in tests/runtime/tls_test.cpp
- Cost: A hello must be one TLS record of at most 10,024 bytes, as every agent's is

## How it showed

127 callers without a key each sent 130,000 bytes of a TLS hello that never ended. An agent with a bound of 24 MiB grew from 12 to 30.

## Cause

OpenSSL buffers a hello of up to 128 KiB, and 128 strangers may shake hands at once.

## Fix

`TlsStream::gather_hello` shows OpenSSL nothing until it has one small record with one whole message, and ends the connection if that named no key. A limit on the bytes received would not do, since OpenSSL clears the room for the declared length at once. So strangers take at most 1.3 MiB. The test fails on 0.3.0 and passes now, and the script and its control hold.
