# Mending the log

**Status:** in use, and extended by [entry 52](52-two-copies-and-an-inventory.md), which keeps a second copy of the log. A *splint* is now called a parity frame, and a *mark* a sync marker.

**Summary:** one flipped bit in an offline depot's log lost a write for good. Each sync of the log now adds a little parity, from which any one bad sector can be rebuilt. That costs about 550 bytes a sync.

2027-01-04

**The problem.** The simulator had to excuse one loss with no alarm: a bit rots in the log's last write, and a power cut takes the mark that would have shown it was
synced. That happened 112 times in 50,000 histories. And one flipped bit anywhere in an offline depot's log lost a write for good, with an alarm that helped nobody.

| Option | |
|---|---|
| A second fsync before each answer, for the mark | Turns the silent loss into a loud one, and doubles the wait of every write. Not built |
| Write each local record twice | Rot in a *peer's* record, under the same fsync, still hides what follows. Not built |
| **A splint of parity under each fsync** | Chosen. It saves the write instead of reporting it, and needs no further fsync |

A splint holds a checksum for each 512-byte sector since the last splint, and their XOR. At first it left out the splint before it, so rot in a splint's header
raised the `LOST` alarm over nothing. Now each covers the one before, and they are applied backwards. Any one bad sector that spares the last splint is mended.

**The cost** is about 550 bytes an fsync, and 10% more processor time in `BenchmarkAppend` (59 against 53 µs for 27 kB, one run each, on a shared machine).

**What is left.** Damage that takes the whole end of a file cannot be told from a write that never finished, in any format. The simulator's excuse now needs three faults
and not two. It used to flip one bit at a time, which the log would now always mend, so it scatters up to four over a kilobyte; in 2,500 such histories
the log was mended 94 times, damaged with an alarm 43 times, and passed for torn 8 times.

**Later.** Seed 1048118, the 48,118th history of a long run, flipped four bits in a log of a few hundred bytes. They took a record, its splint and the mark, and the write was lost with no alarm and no power cut.
The documents allowed for that, but there was no need to: a last mark's every bit follows from its offset, so one with up to five wrong is now recognised. The simulator no longer excuses any loss without a stop.
