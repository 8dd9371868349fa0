#!/bin/bash
# Expected: a channel delivers in order. The queue of w1 waits on m1, which is cut off. Its clone reads later messages.
# Then w1 starts on the original. CONTROL=1 starts no clone.
. "$(dirname "$(realpath "$0")")/common.sh"
PYTHONDONTWRITEBYTECODE=1 PREFIX=$PREFIX R=$R PYTHONPATH=$HERE python3 -u - <<'EOF'
from operator_lab import *
f = Lab(5, 2, '--queue-grace', '10min'); f.start(*f.names); f.ready(*f.names); order = []
def read(m):
    r = hearsay.Worker(f.file(m), 'w1', timeout=10)
    try:
        while True: message = r.receive(3); order.append(message.id.number); r.confirm(message)
    except hearsay.TimedOut: r.close()
s = hearsay.Worker(f.file('m0'), 'w0'); read('m1')
for _ in range(3): s.send(1, b'early')
sleep(1); f.cut('m1'); sleep(5)
if not CONTROL:
    twin = f.twin('m1', with_disk=True); need(until(lambda: f.run(twin, 'status', '-m', 'm1').ok), 'the clone starts'); sleep(2)
    for _ in range(3): s.send(1, b'late')
    read(twin); need(order == [4, 5, 6], f'the clone read {order}')
read('m1')
end(int(order != sorted(order)), f'w1 received {order}')
EOF
