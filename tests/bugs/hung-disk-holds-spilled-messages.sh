#!/bin/bash
# Expected: a message to a running receiver arrives, or ends in an outcome. 100 MiB wait for a reader, most of them on its machine's disk.
# That disk hangs, and the reader begins. CONTROL=1 leaves the disk sound. Needs libfuse3-dev.
# Not in CI: its disk is a FUSE file system.
. "$(dirname "$(realpath "$0")")/common.sh"
PYTHONDONTWRITEBYTECODE=1 PREFIX=$PREFIX HERE=$HERE R=$R PYTHONPATH=$HERE python3 -u - <<'EOF'
from logs_kit import *
ms = found(3, kind=SlowMachine); disk = children[0]; reader, sender = ms[0].worker("reader"), ms[1].worker("sender"); until(lambda: sender.find("reader"))
sent = [sender.send(reader.id, bytes(MB // 2), 30) for _ in range(200)]; until(lambda: any(one.spilled_bytes > 50 * MB for one in reader.status().queues))
if not CONTROL: disk.send_signal(signal.SIGSTOP)
got = 0
def read():
    global got
    for message in reader: reader.confirm(message); got += 1
threading.Thread(target=read, daemon=True).start()
try: code, text = 0, f"the last message is {sender.wait_for_outcome(sent[-1], 30)}"
except hearsay.TimedOut: code, text = 1, f"after 30 s, {got} of {len(sent)} messages have arrived, and the last has no outcome"
disk.send_signal(signal.SIGCONT); end(code, text)
EOF
