# On geostationary links, one thin link can slow a busy writer's changes to the other depots

**Status:** open

**Rank:** 2, crash or hang

**Exposed:** A swarm on geostationary links, in which one depot's link is too thin for large documents that are being written. After a burst of those, another depot may be stale for over 10 s, with a true lag. Nothing is lost.

**Found by:** a developer, in the simulator's histories with a thin link.

## How it showed

One depot had 8 or 16 kB/s down, and another, with an unlimited uplink, wrote twice that in documents of 16 to 32 kB. Healthy depots fell 25 s behind, and one was still a minute behind a minute after the link was widened.
Each got one or two changes in a run, and then asked again, which takes over 3 s on such a path. On quicker paths no healthy depot fell behind. But in one history of 80, a thin uplink's backlog of 2 MB had not crossed a minute after the link was widened.

A later sample was worse. It showed in at least 7 of 30 histories, and in two the backlog had not crossed five minutes after the link was widened.

## The cause

There were four. Three are fixed, and each of those has a test in `internal/protocol`.

| Cause | Test |
|---|---|
| No run was packed ahead where the tail held the next changes, even if it would not stream them. So each short run had to be asked for | `TestRunsArePackedAheadThoughTheTailHasChangesThatAreTooLargeToStream` |
| Held runs were taken to be in order. If they were not, one was packed again and again, and never reached the neighbour that waited | `TestHeldRunsCountInWhateverOrderTheyWerePacked` |
| A writer repeated no piece while a first copy was on its way, even down a thin link with its own uplink idle. It now does after 4 s | `TestAPieceThatCrawlsToOneNeighbourIsRepeatedForAnother` |

With those, every backlog crossed in 120 histories. In two, a healthy depot was still stale for over 10 s after a burst.
The writer takes 10 s or more to learn that its uplink is wide. In one of the two, the last piece then went to the thin link first, which cost those 4 s and some round trips.

## What was tried since

Traces show the thin link taking most of the bytes that may be on their way, while healthy neighbours are refused the pieces that went to it. Four rules against that were built, and played on seeds 40 to 189.

- A: no link has over half of those bytes.
- B: a piece is repeated at once if its first copy has been overtaken.
- C: a link with an overtaken block is given no more.
- D: no link has over twice what it has shown that it delivers.

| Rules | Histories that fail, of 150 |
|---|--:|
| None | 13 |
| A, B and C | 12 |
| D | 12 |
| B, C and D | 12 |

Each set mended some histories and broke others, so none was kept. In three that were traced with the last set, the thin link had few of the blocks.
The time went on the writer's gauge, which starts from 64 kbit/s and takes 10 to 15 s of such round trips to show a wide uplink, and on refused repeats.
Left to try: a gauge that rises faster. It is what keeps a really thin uplink's links alive, so that needs the measurements of [steady writes](steady-writes-outrun-a-thin-uplink.md) too.

## The test

`lab/bugs/testdata/thin-link-slows-a-geostationary-swarm` plays histories until one fails, and is expected to fail. It used to stop at the first 30, which now pass.
