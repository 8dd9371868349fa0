# A healthy fleet refuses peers for over nine minutes after a new machine gets a departed one's address

- Rank: 3
- State: open
- Found by: an independent tester (a model)
- Test: none
- Cost: none

## How it shows

Agents go on dialling the address, and its new owner refuses about 20 connections a second. That fires `HearsayPeersRefused`. It held at 0127566e, and the likely cause is the fix for outages of the name server. No fix has been tried.
