# A healthy fleet refuses peers for over nine minutes after a new machine gets a departed one's address

- Rank: 3
- State: fixed
- Found by: an independent tester (a model)
- Test: `Connections.ForgetTheLastKnownAddressOnceAStrangerAnswersThere`
- Cost: a machine whose greeting is refused during an outage of the name server is not dialled again until that ends

## How it shows

Agents go on dialling the address, and its new owner refuses about 20 connections a second. That fires `HearsayPeersRefused`.

## Cause

Since [the fix for outages of the name server](name-server-outage-forgets-addresses.md), the last address of a name that is gone is dialled for ten minutes.

## Fix

That address is forgotten as soon as a greeting from it is refused, while its name cannot be looked up.
