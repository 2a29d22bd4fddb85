# What a fetch costs a core, and what is left in the coder

2027-01-10

**Status:** two costs are cut. The rebuild itself is no quicker, and `freight`'s difference no smaller.

**Summary:** the search for a depot's dropped values cost as much as the rebuild, and now costs half. Holders make a fifth fewer differences, and hubs under half as many. What is left is spread thinly.

The times are processor seconds at full size, from the rig as in [journal 831](831-differences-that-use-the-tail.md), on a busy machine.

## Looking ahead to the swap: 5.8 s, now 2.9

A stayer decoded 12 million entries to find the 30,000 that were its own. It now looks for its writers' eight bytes in each document's encoded entries, and decodes only those that have them, and tombstones. It passes over the parent's cells without decoding them.

That is not quite the same search, so it counts only if it matches the fold's tally. Otherwise the exact one runs at the swap. On 600 nodes it did not match at 75 stayers: see [journal 960](960-why-43-depots-found-too-few-dropped-values.md).

Two fifths of what is left is uncompressing, mostly of the overlay. A node that uses its tail does that twice. One pass for both would save about 1.3 s, and is not built. Nor is starting at the draft.

## Making differences

Each fetcher drew its ranges at random, so a holder made nearly every one afresh. Now a fetcher most of whose links have the whole snapshot starts at a place that goes by the holder's name.

| In `TestStorms` | Made by a holder: before, after | Seconds for half, and for the last: before; after |
|---|---|---|
| 400 holders and 200 fetchers | 325, 264 | 9.7, 11.3; 9.7, 11.1 |
| 40 and 20 | 336, 265 | 9.5, 10.8; 9.6, 11.0 |
| 10 and 5 | 341, 280 | 9.6, 10.0; **10.2, 10.5** |
| 3 hubs and 16, with 66 MB | 2,311, 987 | 16.7, 17.0; 16.7, 16.8 |

A hub's cache has 48 MB, so it used to make each range more than twice. In a small swarm neighbours share their holders, and so have less to trade: that costs 5%.
Our first rule applied to a lone holder too. A crowd that had yet to meet then asked it for the same pieces, and it sent 11.6 copies where a test allows 9. So it takes three.

## The rebuild

| Share of 6.5 s | |
|---|--:|
| writers, numbers and times | 20% |
| reads and writes, in the kernel | 12% |
| SHA-256 | 10% |
| uncompressing columns and records | 11% |
| values, and laying cells over the old | 13% |
| blanking | 6% |
| finishing, which the small sample inflates | 12% |

No part that we could halve would give over a tenth, so we left it.

## The coder

| MB | `scatter`'s candidate | `freight`'s parent |
|---|--:|--:|
| change numbers | 11.4 | 4.2 |
| sums' times | 6.9 | 1.9 |
| values' times | 2.5 | 1.4 |
| values and amounts | 7.8 | 3.6 |
| new documents' text and names | 3.8 | 7.1 |
| writers, which fields, and the rest | 9.6 | 2.5 |
| all | 42.0 | 20.7 |

A number takes 17.7 bits, and a returner made 2^19 changes. A sum's time takes 22 bits, and three hours have 2^23.4 ms. The values are drawn at random. So nearly all of this is noise to a node that has only the parent, and only rounder times would shrink it much.

Writers are now ranked by the last epoch that they wrote in, since only a rank's high bits are compressed. On the rig, whose writers never restart, that gives 0.6 MB of the parent's 68.
After a year of monthly restarts it should be over 3 bits a value, which we have not measured.

On `freight` a third is new text, already compressed 4.5 times. We found nothing there worth a change.
