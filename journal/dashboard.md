# The dashboard and the metrics server

## What the heat map shows

A cell is a stamp, and stamps of different workers cannot be compared. Colouring by events missed
was rejected without a trial: a worker that ticks a million times a second would always look lost.
The dashboard instead records every worker's newest stamp ten times a second, thins that record with
age, and colours a cell by how long ago a newer stamp was first seen.

That alone hides half of a partition. Nobody can be behind on a worker of which nothing new is heard,
so its column looks perfect. Up-to-date cells of a silent worker therefore have their own colour.

The thinned record at first gave the age of the next moment, which made a cell look fresher than it was by up to a quarter. It now
gives that of the moment before, so times err long, like every other age.

## False all-clears

The page took a worker's state from the Silent list, so a filter of one minute made a crashed worker alive. Hiding the long filters would have
left the cause. States now come from a list of their own, made by the fleet's threshold, and filters change only their tables. For the same
reason the tab's title is worked out from the age of the last answer, and not left as that answer set it.

Long names were first cut at a fixed place, which gave many machines the same label. They now keep the parts in which they differ.

## What on-call use found

A crash loop made two incidents a restart, so two minutes of it filled the page's hundred rows and then the agent's ring. Folding on the page
would have left the ring, so the agent folds: in place, by kind and subject, within ten minutes, which is over Kubernetes' longest back-off.

A trend in whole messages a second read "steady" under half a message a second. A fixed window of a minute would show a burst for a minute
after it ended. So the window starts at three seconds and reaches back only while the change stays under ten messages.

A second tap picked if it was within 20 pixels of the first, whatever had moved since. It now picks only inside the outline that is drawn
around the cell being read, so there is no state to go stale. Labels were squeezed to one cell's width; they now take turns on two lines.

## Smoothness at 4,000 workers

Frame times over 600 frames of continuous zooming, with 1,201 workers flagged. Headless Chromium 156
without a GPU, on a shared 32-core machine, against `fake_dashboard`:

| Version | Median | p99 |
|---|---|---|
| First | 40.9 ms | 61.8 ms |
| The fleet's 4,000 squares in a contained layer of their own | 25.6 ms | 47.7 ms |
| Also: the canvas's size cached, no reallocation each frame, marks out of view skipped | 16.7 ms | 27.7 ms |

16.7 ms is the display's rate, so the squares stayed ordinary links rather than a second canvas.

## Serving from inside an agent

cpp-httplib 0.11 has no limit on queued connections or on a header line's length, its constructor
ignores SIGPIPE for the whole process, and its sockets survive a fork. The first replacement had two threads that each took one
connection for up to 2 s, with Boost.Beast's parser. So two idle connections held `/ready` for 2 s, past a probe's timeout, and a scrape of
1 MB over 2 Mbit/s was cut off.

Beast now reads and writes on non-blocking sockets, with one `poll` on one thread. Its asynchronous calls on Asio were built first (202776b) and served as well, but
Asio opens three descriptors of its own, and the test that a forked child keeps none of the library's failed. libmicrohttpd was not tried: it closes accepted
sockets itself, so a child would keep them, and it refuses new clients at its limit, where idle ones should go instead.

With a single bound on connections, a flood of idle ones would displace a slow scrape, which is idle between packets too. So those that have
yet to ask are bounded apart from those that are being answered. Handlers run on the same thread, since they only read shared memory.

A 16 KiB limit on requests was thought enough, and a test with an 8 KB `Range` header passed. Under
`ulimit -s 4096` the same test crashed, since cpp-httplib hands that header to `std::regex`, which
recurses on each character. That was one more reason to leave it.
