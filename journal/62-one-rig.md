# One rig for size, hard traffic and faults

**Status:** in use. It replaces the stand-in swarm of [entry 15](15-standing-in-for-the-swarm.md), and the benchmark's phases and bookmarks.

**Summary:** our fault tests were tiny and our full-size tests were friendly, so neither saw the first design's worst failures. Now one program,
`tideline-lab bench rejoin`, runs the same script at every depot, on one machine or many. It shapes real packets itself, and judges a sample of keys
through every acknowledged write. [Measuring a rejoin](../docs/bench.md) says how to use it, and [the results](../docs/results.md) say what it found.

## The problem

The old benchmark could not have seen most of what went wrong. It had no claims. It traced no write to another depot's key. It always healed just after a
compaction, on a swarm a few minutes old. Its proxy could not lose a packet. Its histogram's buckets were a fifth wide, so 51 ms was reported as 61. And a run on many
machines was a dozen commands, with the cuts and the heal made by hand at agreed times; at least three recorded runs were spoiled that way.

## The choices

These were weighed, and only the chosen ones were built, except where a figure is given.

**Who drives the run.**

| | |
|---|---|
| One driver that calls every node | Its own network and processor would be in every wait that it measured |
| Depots that share only a clock, as before | No step can wait for the swarm, so every time is a guess, and a slow build needs another script |
| **Every depot runs one script, and they meet after each step** | Chosen. A meeting is 170 lines. One machine is just the case in which all depots are goroutines of one process, so CI tests the code that many machines run |

**How links are shaped.**

| | |
|---|---|
| A proxy for TCP streams, as before | Loses nothing, and so hides what loss does to TCP. It stays in `tideline dev`, which must run without root |
| The kernel's `netem` | Not built into the kernels that we test on |
| The test network's own faults | They differ from one provider to the next, and a heal took up to 1.3 s to apply |
| **A namespace and a TUN device for each node, and UDP between depots** | Chosen. The heal is one store to a variable at an agreed moment, and bytes are counted for each node even when nodes share a machine |

Between two-core VMs, plain TCP carried 89 to 91 Mbit/s down through a `leo` link of 100, with 1% loss.

**The stand-in swarm went.** It spoke the peers' protocols and made changes with the merge's own code, so it could measure only the build that it was part of, and
would have had to be rewritten with both. A few real nodes, each making the writes of many depots, load a node just as heavily. What we lose is 600 *writers* on one machine;
that now takes 600 nodes.

**What is traced.** Keeping every write is out of the question at 30,000 a second. But to judge a field it is enough to know each depot's last write to it, with when it was sent and
acknowledged. The value that shows must be the latest of those. Each of the others must be listed somewhere, unless a write that could have seen it came afterwards; and who could see
what follows from the cuts that the rig itself made. For claims the trick is the layout of the keys: a booking's keys are neighbours, so one page of a scan shows a whole batch from
one view, and every step of the workload is also a test that batches are whole.

**Writes to one document may now overlap.** The old load held a write back until the last one to its document was answered, so that it knew which value ought to show.
With ten edits to a request, that queue was most of the measured wait. Now the depot notes the overlap, and checks a little less until its next lone write.

## What went wrong

- **The first check of the link gave 16.2 Mbit/s on an uplink of 15.** The cap was right. We had timed the last three seconds of a transfer, and TCP delivers bytes in order, so
  some that had arrived earlier were counted then. It is now timed from its start.
- **Playing one booking in thirty was too gentle.** At full size it showed torn batches, and nothing else. The default is now one in five.
- **The bays filled up.** A depot forgot a booking once a rival had ousted it. But part of it might still show, or all of it stand later, and then nobody released it. In a small run every berth
  was soon taken, and the load made no writes at all. We noticed because the planted false acknowledgement was not caught: there had been nothing to acknowledge. Depots now take such bookings back.
- **A day of `scatter` could not be played,** even at two minutes of each hour. Every depot had a word on most documents, and after six minutes 30 VMs had not got through the first half.
  Now it is aged mostly as `freight` is, and in an hour that will be folded each field is sent by its last writer alone.
- **We expected each machine to import the first epoch for itself.** Two imports of the same documents have different hashes, so the first machine imports, and the rest pass the
  files along a chain. With 3 million documents and 30 two-core VMs the import takes 200 s on one core, and the chain 56 s.
