"""`hearsay freshest` is asked once, so it waits for an answer that is about to settle."""

from conftest import eventually


def test_freshest_waits_until_every_machine_has_seen_the_loss_of_a_holder(shell):
    shell.boot("--machines 3 --workers 3")
    holder = shell.listener("w1")
    shell.run("send --from w0 --to w1 hello")
    eventually(lambda: shell.json("freshest w0 -m m0", None)["readers"])
    holder.kill()
    eventually(lambda: shell.cause("w1") == "crashed")

    def ask():
        # On a busy host the agent itself can stall, which is another matter.
        output = shell.run("freshest w0 -m m0", None)
        return "this view is not reliable" not in output and output

    assert "No holder of w0" in eventually(ask)
    assert shell.last.returncode == 1, shell.last.stderr


def test_an_exact_answer_has_the_last_reader_at_once(shell):
    shell.boot("--machines 3 --workers 3")
    shell.listener("w1")
    shell.run("send --from w0 --to w1 hello")
    answer = shell.json("freshest w0 -m m2 --exact --timeout 20s", None)
    assert (answer["readers"][0]["worker"], answer["unanswered"]) == ("w1", [])
    assert "--exact requires worker" in shell.run("freshest --exact", 2)
