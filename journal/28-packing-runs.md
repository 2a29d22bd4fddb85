# Packing runs

**Status:** in use. [Entry 49](49-a-number-as-one-symbol.md) made the format quicker to unpack, [entry 33](33-pruning.md) dealt with deleted documents, and [entry 45](45-first-things-first.md) moved unpacking off the loop. The rollout test has since been replaced by one that places its packet loss (`751c5f9`).

**Summary:** every node must receive the whole backlog of the returning depots, and that took three times as many bytes as its net change. We gave backlogs a format of their own, which predicts each value from those before it.
It halved them, and doubled the time to unpack them. A similar change to live traffic was tried and taken out, and showed that one of our tests passed only by luck.

**Background.** A *run* is one writer's backlog, reduced to its net effect, with one *row* for each field that it changed. A *batch* is the format for live changes ([entry 6](06-naming-documents-on-the-wire.md)). Besides its value, a row has a time, a change number,
the *life* (creation) of its document, and *marks* that name the values that it replaces. A size in *floors* is a multiple of the compressed net change.

2027-01-04

## The problem
In the main job every node receives, and so on average sends, the whole backlog of the returning depots. [On real machines](22-on-real-machines.md) that was about 30 MB a link,
for under 10 MB of net change. Runs were packed as live batches are, though they are another kind of thing: long, in key order, and packed once for the whole swarm.

The old benchmark could not have shown it. Its changes were made up: none created a document, and few replaced another writer's value. `BenchmarkPack` now plays three hours of one cut-off depot
of 600 through the real merge. Half of a `freight` run's 13,462 rows turn out to be the 1% of edits that visit other depots' documents.
To see where the bytes went, we blanked one part of the rows after another, and packed again. With writes due every 20 ms:

| kB | times | change numbers | marks, tags | new documents' text | other values | keys, fields, lives | all |
|---|---|---|---|---|---|---|---|
| as a batch | 37.2 | 34.5 | 14.2 | 25.0 | 22.5 | 26.4 | 159.7 |
| now | 3.6 | 25.3 | 5.4 | 19.8 | 13.9 | 10.8 | 78.8 |

No one part was to blame, so tuning one would not do.

## What was built
[A format for runs alone](../docs/formats/runs.md), on an adaptive arithmetic coder (`arith`). The batch format's Huffman code spends at least a bit on every byte, but most of a row is so predictable that it should cost far less.

- **Times go last, in the order of the change numbers.** There each follows from the one before, and from the writer's pace.
- **Strings are cut at their digits.** `depot-0421/lot-001234` and `"B0712"` are a known shape and a number or two. Whatever has no known shape goes to zstd, as before.
- **The coder keeps statistics for each field:** its usual words and numbers, which field comes next, and whether it usually replaces the value that the document was created with.
- **One piece of code runs both ways,** so the encoder's guesses and the decoder's cannot differ.

The batch format, which lost, packs runs up to `946fe40`, where the same benchmark runs. The machine was shared and overloaded: bytes are exact, and times moved by
half from one minute to the next. Each time is the better of two. The floor is the benchmark's, for this depot's writes alone.

| Run | As a batch, kB | Now, kB | Floors | Unpack, µs a row |
|---|---|---|---|---|
| `freight`, a write every 20 ms | 159.7 | **78.8** | 1.92 → 0.94 | 0.23 → 0.53 |
| `freight`, writes at random moments | 160.0 | 87.0 | 1.92 → 1.04 | 0.25 → 0.60 |
| `freight`, played in batches | 148.7 | 77.2 | 1.78 → 0.93 | 0.24 → 0.51 |
| `freight`, played as net effect | 128.6 | **63.8** | 1.54 → 0.77 | 0.26 → 0.77 |
| `scatter`, every 20 ms (260,512 rows) | 2,662 | 1,213 | 2.17 → 0.99 | 0.30 → 0.61 |
| `large`, six minutes | 1,615 | 1,236 | 1.31 → 1.00 | 6.1 → 6.2 |
| `churn`, six minutes | 1,914 | 1,267 | 45 → 30 | 0.41 → 1.06 |
| 10,000 UUIDs, as keys and values | 502 | 427 | | 0.76 → 2.18 |
| 10,000 decimals; product codes; dates | 183; 172; 213 | 95; 90; 105 | | 0.41–0.58 → 0.87–1.44 |
| one row; ten rows | 0.086; 0.402 | 0.066; 0.247 | | 1.4 → 8.2; 1.0 → 1.8 |

A run can be smaller than its floor, because the floor is only what zstd makes of the same values in columns.

## The price
Unpacking takes a little over twice as long, and packing a little under. For 200 `freight` runs that comes to about 1.4 s of a core in place of 0.6, against 13 to 16 MB less on each
15 Mbit/s uplink, which is 7 to 9 s. Those are sums, not a run on real links. The time is spread thinly: a third is in the coder's one hot function, and nothing else stands out.

Text now goes through a slower level of zstd. We took the third; the fourth was four times slower again, for little.

| Level | fastest | default | **better** | best |
|---|---|---|---|---|
| `freight` as net effect, kB | 65.7 | 64.3 | 63.8 | 62.9 |
| `large`, kB | 1,586 | 1,377 | 1,236 | 1,171 |
| `large`, ms to pack | 70 | 91 | 103 | 453 |

## Live batches: tried, and taken out
On `scatter`, naming lives and replaced values took 5.0 of a live change's 12.2 bytes. We gave marks two columns of their own, and left out any mark or life that could be inferred
(the commit "codec: give marks their own columns in a batch, and leave out a life that repeats").
On one link's share of 600 depots, 8 to 12 s after an import, a change went from 5.90 to 5.41 bytes on `freight`, and from 12.19 to 11.45 on `scatter`. So soon after an import many edits are a field's first, which flatters `freight`:
in `BenchmarkLinks` it stayed at 5.69. We did not try the arithmetic coder here, since a batch is coded afresh for every link.

With that change `TestRolloutKeepsTreesAndTail` failed: at 1% loss the worst delivery took 1.05 s, against a bound of 1 s. The simulated network loses packets at random, so frames of other sizes meet other losses. We played its story on 100 seeds:
36 broke the bound without the change, and 26 with it; the median was 0.93 s both ways, and the worst 1.35 and 1.45 s. So the relay does not keep that bound in general, whatever the codec.
The gain was too small to hold the work up for, so the change is out, and the test is as it was.

### Why the bound breaks

The test passes a new epoch through a swarm (a *rollout*), and bounds the slowest delivery of a change meanwhile. `basePatience` is how long a node waits before it leaves a silent source.
Later we played the test on 300 seeds, changing one thing at a time. Times are simulated, and are each seed's worst delivery.

| | Over 1 s | Median | Worst | Seeds with a stall or a scan |
|---|--:|--:|--:|--:|
| As the test has it | 65 | 0.87 s | 1.72 s | 3 |
| With no rollout at all | 54 | 0.76 s | 1.53 s | 3 |
| No packet is lost twice | 4 | 0.73 s | 1.11 s | 0 |
| Neither a rollout nor a packet lost twice | 0 | 0.68 s | 0.95 s | 0 |
| No loss | 0 | 0.46 s | 0.54 s | 0 |
| `basePatience` of 400 ms, not 1 s | 49 | 0.89 s | 1.34 s | 169 |
| `basePatience` of 200 ms | 15 | 0.76 s | 1.29 s | 288 |

**The cause is a packet lost twice, not the rollout.** That freezes a simulated link for 870 ms, and the rest of the path takes up to 200 ms more. The relay waits it out on purpose. Leaving the source sooner
does not keep the bound either, and breaks the test's other demand, that no tree changes. Only sending every change by two paths would meet both, at twice the bytes; we did not build that.
The median seed's 99th percentile is 0.47 s. The relay is unchanged, and so is the test, whose own seed takes just 1.00 s: a change to the frames' sizes may trip it again.

## What it does not do
- **Many runs together are far larger than the swarm's net change.** The net change counts a field once, but each writer's run must carry that writer's last value for it. On `scatter` that gap is large, and no packing closes it.
- **A document that was created and deleted within a run still travels whole,** which is `churn`'s 30 floors. A fold drops such values, but it knows which claims are final and a run does not. We left what a run means alone, until [later](33-pruning.md).
- **Change numbers are now the largest part,** at 15 bits a row. Marks name them, so they must arrive exactly.
- A run is unpacked on the protocols' loop: about 7 ms for `freight`, and 160 ms for `scatter`.
