# `send` put a byte order mark into its first message, and garbled UTF-16

- Rank: 3
- State: fixed
- Found by: an independent tester (a model)
- Promises: T13
- Test: `test_send_takes_lines_as_they_were_typed` in tests/cli/test_saved_forms.py
- Cost: a line cannot hold a CR, so such payloads need `--whole`

## How it showed

Two lines of UTF-16 became three messages, with exit code 0.

## Cause

It took lines for text only so far as to drop a CR.

## Fix

Lines are read as in a host list: without the mark, and ended by LF, CRLF or CR. UTF-16 and compressed input are refused with the command that undoes them, here and in every other reader of text.
