# A write behind a file, on a link that loses packets

2027-01-10

**Status:** in use, for a leaf's downloads. **The slowest write still takes over a second.**

**Summary:** on 512 kbit/s with 1% loss, a leaf's download kept 1.2 s of queue in the modem. It now keeps 0.1. A write's median fell from 1.3 s to 0.6, where it is 0.5 with no file, and the slowest from 5 to 6 s to 2 to 3. With no file the slowest takes 1.3 to 2.2 s.

## The problem

[Journal 900](900-files.md) saw a write take 4.5 s, in a run of 25 s. We played 150 s on real nodes, with a round trip of 600 ms, and watched the modem's queue. It stood at 1.3 s, where the window should allow 0.4. A lost packet is sent again after two such round trips, which makes 5 s.

- All that a lost packet has held up is delivered at once. The window took that for twice the link's rate.
- The whole window then opened, and was asked for at once.
- A leaf asked for files with no regard to `--downlink`.

Uploads, and depots' downloads, had no such queue: 0.01 to 0.08 s at the median.

## Each change

The leaf is told its speeds. Each row adds to the one before. Each figure is a run of 90 to 210 writes, on a busy machine.

| | Median, s | Slowest | Usual queue | The file's share of the link |
|---|---|---|---|---|
| No file | 0.51, 0.51, 0.51 | 1.3, 2.0, 2.2 | 0 | |
| Before | 1.39, 1.15, 1.42 | 5.4, 5.1, 6.4 | 1.27, 1.12, 1.26 | 0.83, 0.85, 0.86 |
| A rate is no more than that of the asking, as in BBR | 0.87 | 4.5 | 0.43 | 0.78 |
| The window is spread over a round trip | 0.81 | 2.4 | 0.39 | 0.77 |
| Requests keep to 0.92 of the downlink | 0.54, 0.56 | 1.6, 1.8 | 0.06, 0.06 | 0.78, 0.75 |
| A window that is so paced gets two round trips more | 0.58, 0.58 | 3.0, 1.6 | 0.10, 0.09 | 0.90, 0.89 |
| **As built:** only while pieces meet no queue, and with the changes below | 0.60, 0.60, 0.57 | 2.7, 3.1, 2.2 | 0.12, 0.10, 0.10 | 0.84, 0.86, 0.88 |

The fourth change costs the slowest write about a second, and gives the file a tenth of the link back. The condition on it is for live traffic. With writes of 7 kB the median was 1.58 s at first, 1.21 without the condition, and 0.88 as built; the slowest 5.4, 5.1 and 4.1.

At 64 kbit/s the median fell from 1.02 s to 0.88, and the slowest from 4.6 to 3.1. **A leaf that is not told its speeds gains nothing:** 0.56 and 2.8 s before, and 0.58 and 3.7 after.

## What failed

- **A window that is spread over exactly a round trip is never full, and so never grows.** It used 4% of 15 Mbit/s in a model. It now goes half as fast again.
- **An honest rate starves a fast link.** With a loss in most round trips, the window grew only thanks to its error. An upload on 15 Mbit/s fell from 0.77 of the link to 0.29, 0.35 and 0.49.
- So we kept the error above 870 kbit/s. Old and new then took turns on a quiet machine, three times each, and all four kinds of transfer on 15 Mbit/s were still slower: 0.69 to 0.80 of the link on average, against 0.75 to 0.88. On the thin link the slowest write took 1.4, 1.4 and **5.1 s,** against 1.9, 4.5 and 6.0. We did not trace that one.

So only a leaf's downloads have changed, and only once it knows its rate. If a round trip holds over 256 KiB they merely keep to that rate. That last form was not timed on a fast link.

## What stands in the way

A write to a leaf takes two packets, its want and its update, so one in fifty meets a loss. TCP then waits two round trips. Without a file, 16 writes of 624 took over a second, and with one 43 of 513, where it had been 186 of 298. To end that, small frames would have to be sent twice.

After a stall the requests that a lost one has held up still arrive together, and the queue is over a second for a moment. The upstream would have to pace its answers by the leaf's rate, which it is not told.
