"""Commands that open a worker, but read none of its messages."""

from typing import Any

import pytest
from conftest import Shell, eventually


@pytest.mark.parametrize("command", ["send --from w0 --to w3 hello", "publish --as w0 state"])
def test_waiting_messages_are_left_for_the_next_program(shell: Shell, command: str) -> None:
    shell.boot("--machines 2 --workers 4 --delivery-timeout 1h")
    shell.listener("w3")
    # One sender shares the machine of w0, and one does not.
    senders = [
        shell.start(f"send --from {name} --to w0 --timeout 1h waiting") for name in ["w1", "w2"]
    ]

    def is_stuck(machine: str) -> Any:
        return shell.json(f"status -m {machine}")["stuck"]

    eventually(lambda: is_stuck("m0") and is_stuck("m1"))
    for _ in range(20):
        shell.run(command)
    assert [sender.poll() for sender in senders] == [None, None]
    shell.run("receive --as w0 --count 2")
    assert [sender.finish() for sender in senders] == [0, 0]
