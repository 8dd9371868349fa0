# A server tells a dead machine's askers of their lost replies without end, which holds up its large replies to healthy askers

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), messages and clients
- Promises: I1
- Test: `EndingWaits.RepliesToADeadMachineGiveTheirRoomBack` in tests/sim/ending_waits_test.cpp
- Cost: none

## How it showed

After a machine of askers had died, 8 of 10 large replies to healthy ones timed out. No release had this.

## Cause

[Word of each lost reply](lost-reply-hangs-request.md) was sent again after every timeout, and kept the send buffer full.

## Fix

It waits in the server's own memory until the asker's machine is heard.
