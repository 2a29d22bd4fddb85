# A stream that remembers

2027-01-08

**Status:** in use on links of protocol 10.

**Summary:** a live change of `freight` took 16 bytes among 600 writers, where our tests said 6. It now takes 5.6 in a stream's first minute and 3.9 after that, for about the same processor time.
That took the return of 60 real depots from 34.6 s to 29.1.

## The problem

On 600 nodes, live sync took 520 kB of each 1,800 a second. We had put that down to small frames and headers, and meant to gather changes for longer.
But we first saved every batch that twelve real nodes received, and divided up their bytes. These are for each change, on streams that were 10 to 15 s old.

| | Bytes |
|---|--:|
| causal contexts | 3.3 |
| new keys, and their lengths | 3.4 |
| known keys | 1.7 |
| values | 4.0 |
| fields, times and the shapes of rows and spans | 5.6 |

- **Each value named up to four rivals,** again and again. A value takes over its writer's slot, so it must go on naming what the last one replaced. With one edit in a hundred made by a visitor, every busy field soon has four.
  Our made-up depots named at most one, so no test and no rig had shown it. Among 600 writers each costs twice what it does among twelve.
- Each was named at the last change held of its writer, which moves fifty times a second. So no context ever repeated.
- A column of under a few hundred items cannot pay for a Huffman table, and was sent as whole bytes.

## What was decided

- **Odds that last from batch to batch,** with the arithmetic coder that runs use. No batch has a table.
- **Notes on each document's last four fields:** the causal context, or a counter's count. Most rows then say only "as before".
- **A write keeps the name that it gave a rival before.** Any number from the rival's own to the last one held means the same, so this changes no format.
- **Keys and short values are spelt against a like one,** with digits as numbers. A key that ends in 64 random bits costs about 12 bytes.

`BenchmarkLinks` plays a node's eight links for a minute, from nothing. Times are from one pair of runs on a busy machine.

| Bytes for each change | Columns | Stream |
|---|--:|--:|
| keys that count, and no rivals | 5.8 | 3.9 |
| `freight`, gathered for 200 ms | 16.0 | 5.6 |
| `freight`, for 20 ms | 20.0 | 6.3 |
| `scatter`, where every key is new | 24.6 | 19.7 |

**The first form was two thirds dearer to run:** 1,730 ns to encode and 1,300 to decode, against 1,150 and 730. We blamed the arithmetic, which was a third of it. Half was waiting for memory: the index, the key, its notes and its context, in turn.
So the documents of 32 spans are now coded first, and loaded side by side. That gave 1,340 and 930 ns, against 1,390 and 870. On `scatter`, which was timed only before that, it is about 1 µs dearer at each end.

## Options that lost

| | |
|---|---|
| Gather for a second | Ten times the hold now gains a tenth of the payload, so four times would gain little. The lag would pass its bound on 600 nodes |
| Name new keys by their place in the snapshot | It would save about 2 bytes a change on a young stream. Each receiver would read and decompress a block for each, on the loop |
| Let the writer code its changes once, for all links | A node that subscribes in the middle could not read them |

## A test on the edge

Smaller frames reshuffled `TestRolloutKeepsTreesAndTail`, which gives the last changes one second. In one seed a packet was lost twice, and the next hop then held those changes for company, so they took 1.04 s.
Two seeds of 240 passed the second, and with the old frames one took exactly that. A node now passes on at once whatever comes on a link that has been silent for 750 ms, which saves up to 250 ms just where the lag is worst.
That mends the seed, but a packet that is lost twice further from its writer would still fail the test.

## What it costs

Each end keeps up to 31 kB more for each writer: 16 for notes and 15 for contexts, beside 48 for keys. A link of protocol 9 keeps the old form, and so do hand-ins.
