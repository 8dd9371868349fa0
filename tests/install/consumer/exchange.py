"""One message from w0 to w1, on the fleet in the current folder."""

import hearsay

with hearsay.Worker("fleet.toml", "w0") as sender, hearsay.Worker("fleet.toml", "w1") as receiver:
    before = sender.tick()
    sender.send(receiver.id, b"hello")
    with receiver.receive(timeout=60) as message:
        known = "known" if receiver.knows(sender.id) >= before else "unknown"
print(message.payload.decode(), known, sender.outcomes()[0].fate)
