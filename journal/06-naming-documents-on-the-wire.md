# Naming documents on the wire

**Status:** in use for live changes. Backlogs got a format of their own in [entry 28](28-packing-runs.md). The byte counts are from the first merge; [the sizing guide](../docs/scale.md#what-a-month-costs) has the present ones.

**Summary:** most of a small change's hundred bytes went on naming its document. Each link now keeps a dictionary of each writer's recent documents, and sends a number instead.
With changes sorted into columns and compressed, one took 5.7 bytes, against 7.6 with keys spelled out.

2027-01-04

## The problem
Every node receives all 30,000 changes a second, and the budget is 10 bytes each on the link, with clocks, framing, TLS and TCP/IP.
As rows, a `freight` change is about a hundred bytes, and the largest part is naming its document: a 28-byte key and a life.
Prototypes that were not kept gave 23 to 27 bytes for compressed rows, 10 to 12 for columns, and 6 to 8 for columns with short document numbers.

## What was built
Both options sort a batch into fourteen columns, and both number writers, fields and short values for each link. They differ only in documents:

- **Plain keys.** A key is spelled out, less what it shares with the same writer's previous key.
- **Numbers.** Each end remembers up to 1,024 documents for each writer, and a known one is sent as its number.

`BenchmarkLinks` plays two minutes of one node's eight links, 75 writers each at 50 changes a second, from cold dictionaries.
These are single runs on one core of a machine that was shared and very busy: the bytes are exact, the times are not.

| Workload, batch | Plain keys, B/change | Numbers, B/change | Plain keys, µs | Numbers, µs |
|---|---|---|---|---|
| `freight`, 20 ms | 10.63 | 8.35 | 2.0 | 2.0 |
| `freight`, 100 ms | 8.21 | 6.29 | 2.2 | 3.5 |
| `freight`, 200 ms | 7.64 | **5.69** | 1.1 | 2.3, and 1.4 at a quieter moment |
| any key, uniformly, 200 ms | 16.60 | 16.60 | 1.4 | 2.5 |
| remembered, both directions | 1.6 MB | 27 MB (42 MB for any key) | | |

Times are for encoding and decoding together. The plain-key encoder is in the history, up to the commit "codec: always name known documents by number".

## The choice
Numbers. They save two bytes of eight, and that is 0.5 Mbit/s of every uplink. Plain keys would meet the bar too, which we had not expected, but
only with full batches and little to spare for real keys, which will share less than these.

The price is CPU, and nearly all of it is cache misses: in a profile, looking documents up was about 70% of the codec's time and compression a few percent.
At 1.4 µs that is 4% of a core. If CPU ever matters more than the uplink, this is the place to trade back.

With everything counted (`TestScaleBytes`: 600 writers on 20 simulated nodes, allowing 27 bytes a frame and 78 a packet for TLS, TCP, IP and acknowledgements)
a change takes **6.20 bytes**, of which 5.64 are batches. That allowance is a model, not a packet capture.

## Smaller decisions
These were reasoned, not measured against an alternative.

- **A dictionary for each writer, not each link.** A link carries some 37,000 busy documents but a writer only 500, and numbers given in order of first use are small for the hot ones.
- **A full dictionary is emptied**, rather than evicting the least used. There is no bookkeeping for the two ends to disagree about, and no pointers for the collector.
- **Huffman for numbers, zstd only for text**, both from klauspost/compress. Columns of small numbers are skewed but hardly repeat.
- **No memory of a counter's previous total.** The bar was met without it.
- **Runs use the same format with fresh state**, so one encoding is forwarded to every neighbour unchanged. An hour of one depot is 344 KB of rows and 52 KB packed, and takes 5 ms to pack and unpack.

## What it does not do
Where any depot writes any key, no dictionary helps and a change costs 16.6 bytes. Our test draws those keys uniformly, which is harsher than `scatter`.
A run spends bytes on each row's time and change number although the two are nearly proportional; predicting one from the other is the next thing to try.
