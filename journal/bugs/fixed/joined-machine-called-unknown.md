# `hearsay status -m NAME` said that a joined machine did not exist

- Rank: 3
- State: fixed
- Found by: an independent tester (a model)
- Promises: none
- Test: `test_a_joined_machine_is_found_though_the_file_lacks_it` in tests/cli/test_joining.py
- Cost: none

## How it showed

With a fleet file that lacked the machine, the command said that the file had none of that name, though its agent ran on the same host.

## Cause

Clients looked only in the file's run folder, which by default is not a joiner's, and then judged the name by the file.

## Fix

They look in the joiners' default folder too, for an agent of the same fleet. Otherwise a running agent judges the name, and the error says to ask on the machine's own host.
