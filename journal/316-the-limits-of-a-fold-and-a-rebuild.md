# The limits of a fold and a rebuild

**Status:** measured. On the rig a returning node takes 4.9 s, for an aim of 5. An hour's fold misses its 4 s, and we have not shown that it must.

**Summary:** the work that today's format cannot avoid is about 3.5 s of a fold's 9.5, and 1.3 s of a rebuild's 3.0. The rest is spread thinly over our own code.

These are processor seconds from one profile, on a shared machine with twice as many busy threads as cores.

    tideline-lab bench rig --workload freight --scale 1 --seed 11 --profile FILE

| Part | Fold | Rebuild |
|---|--:|--:|
| reads and writes, in the kernel | 1.05 | 0.42 |
| S2, both ways | 0.99 | 0.08 |
| SHA-256 and checksums | 0.66 | 0.52 |
| phrases, and a difference's columns | 0.77 | 0.24 |
| **those together** | **3.5** | **1.3** |
| all | 9.5 | 3.0 |

Reading the overlay takes a fold 2.1 s and merging 1.5, each with its share of those rows. Decoding documents takes 0.6, and finding their new cells 0.3. A rebuild spends 0.5 s on decoding cells, and 0.2 on blanking.
One returner of 600 real nodes spent 3.0 s on its rebuild, and about 5.7 with its runs, its sift and its merge. Its loop and its clients took 5.3 s more in the same 20.

So 4 s would leave half a second for 3.6 million rows. It takes a format in which a creation or a delete leaves its block alone, as [journal 261](261-a-faster-fold.md) found, and a faster merge too.

## What failed

A scan reads up to 3.6 MB of kept runs' entries ahead, and we guessed that this pushed the phrases out of the cache. Reading only six keys ahead for each run left matching them at 0.6 s, and the fold took 9.8 and 8.8 s against 10.0 and 10.2. That is within the noise, and the scan's own share grew.
