# Copying a log quickly, and beside messages

[The first figures](logs.md#real-agents) missed three musts: messages waited 4.6 times as long during a repair, and reads and repairs took a fifth of a fast link.
