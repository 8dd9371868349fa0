# If a name's first address leads to another agent, or to the dialler itself, its other addresses are never tried

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), field
- Promises: F21
- Test: `test_a_name_whose_first_address_leads_to_another_agent_is_reached` in tests/cli/test_names.py, and `Connections.RedialTheSecondAddressFirstUnlessTheFirstLedToTheRightMachine`
- Cost: none

## How it showed

Each host's name also had the address of a container bridge, which sorted first. Every dial reached the dialler itself, and the fleet never started.

## Cause

An address counted as good once TLS was up, which it is with any agent that has the key.

## Fix

It counts as good only once the greeting is accepted (`Host::confirm_dial`). A dial that ends before that moves its address to the back. The simulator has no names or addresses, so it could not see this. The test fails on 0.3.0 and passes now, and the script and its control hold.
