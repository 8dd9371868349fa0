"""The same as lines.cpp, in Python."""

import sys

import hearsay

verb, fleet = sys.argv[1:]
with hearsay.Worker(fleet, "w0") as worker, worker.open_log() as log:
    if verb == "append":
        for line in sys.stdin.buffer:
            log.append(line[:-1])
        worker.wait_for_copies(log.commit())
    else:
        sys.stdout.buffer.writelines(record + b"\n" for record in log)
