"""`send` and `receive`."""

import json
import os
import select
import signal
import subprocess
import time

import pytest
from conftest import PATIENCE, eventually


def test_arguments_and_lines_arrive_in_order_as_harmless_text(shell):
    shell.boot("--machines 2")
    receiver = shell.listener("w1", "--count 9")
    for text in ["héllo there", "\x1b[2J", "[1,2]", "status", "-b", ""]:
        assert "Delivered 1 of 1" in shell.run(f"send --from w0 --to w1 -- '{text}'")
    report = shell.json("send --from w0 --to w1", stdin=b"one\r\n\nlast")
    assert report["outcomes"] == [{"first": 1, "last": 3, "fate": "delivered"}]
    assert receiver.finish() == 0
    expected = ["héllo there", "\\x1b[2J", "[1,2]", "status", "-b", "", "one", "", "last"]
    assert receiver.text().splitlines() == ["w0: " + text for text in expected]


def test_json_has_string_incarnations_and_hex_for_binary_payloads(shell):
    shell.boot("")
    receiver = shell.listener("w1", "--count 2 --json")
    report = shell.json("send --from w0 --to w1", stdin=b"text\n\xff\x00\n")
    assert receiver.finish() == 0
    text, binary = map(json.loads, receiver.text().splitlines())
    assert isinstance(report["incarnation"], str)
    assert text["stamp"]["incarnation"] == report["incarnation"]
    assert (text["from"], text["number"], text["payload"]) == ("w0", 1, "text")
    assert (binary["number"], binary["payload_hex"]) == (2, "ff00")


def test_what_one_reader_leaves_unread_waits_for_the_next_unless_that_wants_a_fresh_queue(shell):
    shell.boot("--machines 2")
    grace = f"--queue-grace {PATIENCE}s"
    first = shell.listener("w1", f"--count 1 {grace}")
    sender = shell.start("send --as w0 --to w1 --json", stdin=subprocess.PIPE)
    with sender.stdin:
        sender.stdin.write(b"a\nb\nc\n")
    assert first.finish() == 0
    eventually(lambda: "with 2 messages: w1 is not running" in shell.run("why w0 -m m0", None))
    assert shell.run(f"receive --as w1 --count 1 {grace}").strip() == "w0: b"
    shell.listener("w1", "--fresh-queue")
    assert sender.finish() != 0
    assert json.loads(sender.text())["outcomes"] == [
        {"first": 1, "last": 2, "fate": "delivered"},
        {"first": 3, "last": 3, "fate": "not_delivered"},
    ]


def test_a_request_gets_its_reply_and_an_urgent_message_shows_its_tag(shell):
    shell.boot("--machines 2")
    listener = shell.listener("w1", "--count 2 --json --reply pong")
    assert shell.run(f"request --as w0 --to w1 --timeout {PATIENCE}s ping") == "pong"
    shell.run("send --as w0 --to w1 --urgent --tag 0x1f hurry")
    assert listener.finish() == 0
    request, urgent = map(json.loads, listener.text().splitlines())
    assert (request["is_request"], request["tag"]) == (True, "0")
    assert (urgent["is_request"], urgent["tag"], urgent["track"]) == (False, "31", "urgent")


def test_the_largest_message_arrives_byte_for_byte_and_a_larger_is_refused(shell):
    shell.boot("--machines 2")
    payload = os.urandom(1 << 20)
    receiver = shell.listener("w1", "--count 1 --raw")
    assert "over max_message_bytes" in shell.run("send --as w0 --to w1 --whole", 2, payload + b"!")
    shell.run("send --as w0 --to w1 --whole", stdin=payload)
    assert receiver.finish() == 0
    assert receiver.out.read_bytes() == payload


def test_a_long_stream_waits_for_room_and_loses_nothing(shell):
    shell.boot("--machines 2")
    lines = [f"{index:0500}" for index in range(40000)]
    receiver = shell.listener("w1", f"--count {len(lines)}")
    shell.run("send --from w0 --to w1", stdin="\n".join(lines).encode())
    assert receiver.finish() == 0
    assert receiver.text().splitlines() == ["w0: " + line for line in lines]


def test_a_wait_for_room_is_no_refusal(shell):
    shell.boot("--machines 2 --delivery-timeout 600s")
    (shell.folder / "lines").write_bytes((b"x" * 100_000 + b"\n") * 500)
    with (shell.folder / "lines").open() as lines:
        sender = shell.start("send --from w0 --to w1 --timeout 600s", stdin=lines)
    eventually(lambda: any(q["send_buffer_bytes"] for q in shell.json("status -m m0")["queues"]))
    time.sleep(1)  # Several of the slices that it waits in.
    assert [queue["refusals"] for queue in shell.json("status -m m0")["queues"]] == [0]
    assert sender.poll() is None


def test_a_message_for_an_absent_worker_is_reported_as_not_delivered(shell):
    shell.boot("--machines 2 --delivery-timeout 300ms")
    assert "Messages 1 to 2: not delivered" in shell.run("send --from w0 --to w1", 1, b"a\nb")


def test_a_message_for_a_stopped_worker_times_out_as_unknown(shell):
    shell.boot("")
    shell.listener("w1").send_signal(signal.SIGSTOP)
    assert shell.json("send --from w0 --to w1 --timeout 300ms a", 5)["unknown"] == 1


def test_an_unknown_outcome_names_the_cause_that_why_cannot_show(shell):
    shell.boot("")
    shell.listener("w1").send_signal(signal.SIGSTOP)
    assert "or rejected" in shell.run("send --from w0 --to w1 --timeout 300ms a", 5)


def test_a_backlog_is_confirmed_up_to_the_count_and_no_further(shell):
    shell.boot("--machines 2")
    receiver = shell.start("receive --as w1 --count 150")
    eventually(lambda: shell.cause("w1") == "none")
    receiver.send_signal(signal.SIGSTOP)
    sender = shell.start("send --from w0 --to w1 --json", stdin=subprocess.PIPE)
    sender.stdin.write(b"a\n" * 200)
    sender.stdin.close()
    eventually(lambda: shell.json("status -m m1")["queues"][0]["unread"] == 200)
    receiver.send_signal(signal.SIGCONT)
    assert receiver.finish() == 0
    assert receiver.text() == "w0: a\n" * 150
    assert sender.finish() == 1
    assert '"delivered":150,"not_delivered":50' in sender.text()


def test_a_message_that_could_not_be_written_is_not_confirmed(shell):
    shell.boot("")
    receiver = shell.start("receive --as w1", stdout=subprocess.PIPE)
    receiver.stdout.close()
    assert shell.json("send --from w0 --to w1 a", 1)["delivered"] == 0
    assert receiver.finish() == 7


def test_a_sender_waiting_for_input_is_alive_and_reports_when_interrupted(shell):
    shell.boot("")
    sender = shell.start("send --from w0 --to w1", stdin=subprocess.PIPE)
    eventually(lambda: shell.cause("w0") == "none")
    shell.run("receive --as w1 --timeout 1500ms")
    assert shell.cause("w0") == "none"
    sender.send_signal(signal.SIGINT)
    assert sender.finish() == 1
    assert "Delivered 0 of 0" in sender.text()


def test_a_closed_input_is_an_error_and_nothing_is_sent(shell):
    shell.boot("")
    sender = shell.start("send --from w0 --to w1 --timeout 0", preexec_fn=lambda: os.close(0))
    assert sender.finish() == 7
    assert "Delivered 0 of 0" in sender.text()
    assert "cannot read standard input" in sender.err.read_text()


def test_a_sender_reports_a_failure_before_its_input_ends(shell):
    shell.boot("--delivery-timeout 100ms")
    sender = shell.start("send --from w0 --to w1", stdin=subprocess.PIPE, bufsize=0)
    sender.stdin.write(b"a\nb\n")
    sender.wait_for("message 1 failed")
    sender.stdin.close()
    assert sender.finish() == 1
    assert sender.err.read_text().count("failed") == 1


@pytest.mark.skipif(
    os.environ.get("SANITIZERS") == "thread",
    reason="ThreadSanitizer runs no signal handler until the blocked fwrite returns",
)
@pytest.mark.parametrize("impatient", [False, True])
def test_a_receiver_whose_pipe_is_full_can_still_be_stopped(shell, impatient):
    shell.boot("")
    receiver = shell.start("receive --as w1 --raw", stdout=subprocess.PIPE)
    sender = shell.start("send --from w0 --to w1 --whole --json", stdin=subprocess.PIPE)
    sender.stdin.write(bytes(500_000))
    sender.stdin.close()
    assert select.select([receiver.stdout], [], [], PATIENCE)[0]
    receiver.terminate()
    if impatient:
        eventually(lambda: receiver.terminate() or receiver.poll() is not None)
    assert receiver.finish() == 7
    assert sender.finish() == 1
    assert json.loads(sender.text())["unknown"] == 1


def test_waiting_for_an_agent_is_explained_and_ends_with_the_timeout(shell):
    shell.run("init")
    started = time.monotonic()
    assert "is not running" in shell.run("receive --as w1 --timeout 1s", 4)
    assert time.monotonic() - started < 10  # The wait without --timeout.

    receiver = shell.start("receive --as w1 --count 0")
    receiver.wait_for("waiting 9 s more: the agent of machine m0 is not running")
    shell.start_agents("m0")
    assert receiver.finish() == 0


def test_the_failures_of_a_killed_sender_outlast_other_commands(shell):
    shell.boot("--workers 3 --delivery-timeout 500ms")
    sender = shell.start("send --from w0 --to w1", stdin=subprocess.PIPE)
    eventually(lambda: shell.cause("w0") == "none")
    reader = shell.listener("w1")
    reader.send_signal(signal.SIGSTOP)
    sender.stdin.write(b"never read\n")
    sender.stdin.flush()
    eventually(lambda: shell.json("why w1", None).get("unread") == 1)
    for process in (sender, reader):
        process.kill()
        process.finish()

    words = "left 1 range of failed messages"
    eventually(lambda: words in shell.run("receive --as w0 --count 0"))
    shell.listener("w2")
    assert words in shell.run("send --from w0 --to w2 hello")
    assert words in shell.run("receive --as w0 --count 0")


def test_each_failure_has_its_exit_code(shell):
    shell.boot("")
    assert 'no worker named "w9"' in shell.run("send --from w0 --to w9 a", 2)
    assert "must differ" in shell.run("send --from w0 --to w0 a", 2)
    shell.run("receive --as w9", 2)
    shell.run("receive --as w1 --count 1 --timeout 100ms", 5)
    eventually(lambda: shell.cause("w1") == "closed")
    receiver = shell.listener("w1")
    shell.run("receive --as w1", 6)
    receiver.terminate()
    assert receiver.finish() == 0
