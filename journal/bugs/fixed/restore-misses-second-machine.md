# `restore` exits with 0 and calls a machine of this host `elsewhere`, if it is known only by an alias

- Rank: 2
- State: fixed
- Found by: the model that fixed [restore-before-agent-says-elsewhere](restore-before-agent-says-elsewhere.md)
- Promises: U12, U14
- Test: `test_a_second_machine_that_leaves_no_sign_here_is_not_called_elsewhere` and `test_a_named_machine_that_is_heard_only_later_is_left_to_its_host` in tests/cli/test_restore_hosts.py
- Cost: Where machines listen on a name or on every address, `restore` without `-m` takes 3 s longer. While one of those is down, it waits for its timeout on every host, and fails for that machine's states that need restoring

## How it showed

A host had two machines. One ran. The other had a blank disk, was listed by a DNS alias, and had not started. `restore` left its workers to "other hosts" and exited with 0, as it did on every other host.

## Cause

A machine counted as this host's only if something here showed that. No sign was taken for proof that it belongs elsewhere.

## Fix

`elsewhere` now needs proof: the machine cannot listen here, or it is heard after 3 s with no agent here. Any other is waited for, and then its workers are `failed`. [An earlier fix](restore-skips-starting-agents.md) declined this for its cost. But states that are `kept` are settled first, so a dead machine fails a run only if one of its states needs restoring, which no host can then do.

The proof used to need the machine to be heard from the first look on, and to end within `--timeout`. So one that started a little later, or a timeout under 3 s, gave a needless `failed`. Neither is needed now. Both tests failed before.
