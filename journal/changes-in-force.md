# Putting a change of the record in force

After each entry an agent built the whole fleet again, compared it with the last, planned its memory, and wrote all names out. At 8,000 ids one move cost about 6 ms, on every agent.

Now the record says which entries changed, and only those are amended. The memory plan and the digest of the names follow from sums that are kept up to date. The table of names is appended to, and written afresh only now and then. The simulator compares the fleet in force with the whole record.

`hearsay-lone-agent --machines 1000 --rate 10 --churn 2 --warmup 4 --seconds 8 --idle 1` makes about 30 moves a second. One run each, on a busy host:

| | The agent's CPU, ms a second | Stalls |
|---|---|---|
| Before | about 390 | 37 |
| After | about 150 | 0 |

Both include the traffic and the restarts themselves.
