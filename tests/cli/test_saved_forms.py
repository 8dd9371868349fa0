"""Text as editors, shells and other tools save it is read right, or refused for its true cause."""

import bz2
import gzip
import json
import lzma

from conftest import eventually

NOT_PLAIN = [
    (lambda text: text.encode("utf-16"), "UTF-16"),
    (lambda text: ("\ufeff" + text).encode("utf-16-be"), "UTF-16"),
    (lambda text: gzip.compress(text.encode()), "gunzip"),
    (lambda text: lzma.compress(text.encode()), "unxz"),
    (lambda text: bz2.compress(text.encode()), "bunzip2"),
]


def test_send_takes_lines_as_they_were_typed(shell):
    shell.boot("")
    reader = shell.listener("w1", "--json")
    for encode, cause in NOT_PLAIN:
        assert cause in shell.run("send --from w0 --to w1", 2, encode("disk full\r\n"))
    for text in ["\ufeffa\r\n\r\nb\r\n", "a\r\rb\r"]:
        assert shell.json("send --from w0 --to w1", stdin=text.encode())["delivered"] == 3
    shell.run("send --from w0 --to w1", stdin="\ufeffalone".encode())
    shell.run("send --from w0 --to w1 --whole", stdin="\ufeffa\r\n".encode())
    eventually(lambda: reader.text().count("\n") >= 8)
    payloads = [json.loads(line)["payload"] for line in reader.text().splitlines()]
    assert payloads == 2 * ["a", "", "b"] + ["alone", "\ufeffa\r\n"]


def test_only_a_backup_that_is_cut_short_is_called_so(shell):
    shell.boot("")
    shell.run("publish --as w0 '[1, 2]'")
    shell.run("publish --as w1", stdin=bytes(20_000))
    shell.run("snapshot --json")
    saved = shell.last.stdout.decode()
    entries = [json.loads(line) for line in saved.splitlines()]
    indented = "\n".join(json.dumps(entry, indent=4) for entry in entries)
    for text in [indented, "\ufeff" + json.dumps(entries, indent=2), saved.replace("\n", "\r")]:
        assert shell.run("restore - --json", stdin=text.encode()).count('"kept"') == 2
    for text in [indented[:-40], saved[:-10] + "\r\n", json.dumps(entries[:1])]:
        assert "cut short" in shell.run("restore -", 2, text.encode())
    for encode, cause in [*NOT_PLAIN, (lambda text: f"\r\n$ hearsay\n{text}".encode(), "-:2: ")]:
        output = shell.run("restore -", 2, encode(saved))
        assert cause in output and "cut short" not in output


def test_a_fleet_file_key_file_or_host_list_that_is_not_plain_text_is_called_so(shell):
    shell.run("init")
    files = [shell.folder / "fleet.toml", shell.folder / shell.fleet()["key_file"]]
    for encode, cause in NOT_PLAIN:
        assert cause in shell.run("init -f other.toml --hosts -", 3, encode("192.0.2.1\n"))
        for file in files:
            text = file.read_text()
            file.write_bytes(encode(text))
            assert cause in shell.run("agent -m m0", 3)
            file.write_text(text)
