# Coding live changes by whole symbols

2027-01-10

**Status:** in use on links of protocol 12. Protocol 11, and a partial leaf's news, keep [the stream](246-a-stream-that-remembers.md) as it was.

**Summary:** decoding a live change and encoding it again took 4.6 µs under `scatter`, and 2.7 under `freight`. It now takes 2.4 and 1.7, in about as many bytes.

## The problem

The stream took a step of its arithmetic coder for every bit. It kept a dictionary of documents for each writer, which shared keys seldom hit, and filled and emptied it all the time. Coding was 60% of what a store spent on a remote change.

## What was decided

- **A symbol at a time,** by rANS. Odds only count, and are worked out afresh every 512 uses at the most, at both ends. So no batch has a table. A row is about seven symbols, since several flags share one.
- **Any writer may name a document that another has.** A busy key is spelt once for the link.
- **Notes are a cache of fixed size,** found by hash. Nothing is allocated for one, and a wrong one only costs bytes.
- **Heads before bodies,** in chunks of 64 rows, so that all their waits for memory overlap.
- **Keys are spelt letter by letter,** with odds for each place.

## Bytes and time

These are `bench busy`'s tapes of 30 s, at minutes 5 and 2, on eight links that start with nothing. Times are one thread's, in one run each on a shared 32-core AMD EPYC virtual machine.

| For each change | Bytes: stream | Now | Encode, ns: stream | Now | Decode, ns: stream | Now |
|---|--:|--:|--:|--:|--:|--:|
| `scatter` | 9.53 | **8.89** | 2,976 | 1,509 | 2,165 | 1,158 |
| `freight` | 3.15 | 3.15 | 1,837 | 1,055 | 1,306 | 793 |

| Bytes on other traffic | Stream | Now |
|---|--:|--:|
| the rig's `scatter` | 21.03 | **19.10** |
| the rig's `freight` | 4.48 | **4.73** |
| random keys with rivals, for two minutes | 4.81 | **4.96** |
| random keys that never repeat | 19.65 | 19.76 |
| batches of 5 ms | 5.11 | 5.11 |

**So `freight` can take 3 to 6% more bytes,** or 7 kB a second for a node. We suppose that odds for whole symbols take longer to learn, and have not shown it. `scatter` takes 7 to 9% fewer.
A test holds it within 5% of the stream on four kinds of traffic. What is remembered may now reach 48 MiB for a link, where it was 32, because documents' overheads are counted.

## The limit

A change of `scatter` is about 24 symbols, and its 103 bytes of rows must be parsed at one end and written at the other. With everything in the cache, we reckon that at 0.4 µs for each end. We hoped for that, and got three times as much.
The profile is flat: symbols have a fifth, and about a third is waiting for memory. A link's turn comes every 100 ms, and by then its odds, writers, shelves and notes have all left the cache. This machine's 32 cores share one last-level cache, and were all busy.

## Options that lost

| | |
|---|---|
| Pass bytes on without coding them again | Not built. It would save the encoder's 1.3 µs. But a writer's stream must then be readable from its middle, or its state be sent at each subscription, and shared keys would be spelt for each writer again |
| No notes for a new document | No quicker, and 1% more bytes under `freight` |
| Notes only for a writer's own documents | 6% quicker under `scatter`, for 1% more bytes. It would cost a counter that all depots increment its guess |
| `clock.Memo` for finding writers | Nearly every search waited for memory. A table of numbers is a sixth of its size |
| Huge pages for the heap | 0 to 8% of a remote change, in two pairs of runs for each workload. The runtime does not ask for them |

## What it found

New bytes redraw every simulated history, and two tests then failed.

- **A depot that was cut off counted 2,836 claims as sent,** and so could not take them back. A subscription that was waiting for the uplink outlived its link, and was woken once the depot was alone. `DropNeighbour` now ends it.
- A story of two restores could not be staged, because two timers fired in the other order. It now starts later and tries again.
