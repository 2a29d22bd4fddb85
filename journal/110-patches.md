# A rebuild writes patches

**Status:** in use since `742e02d`. It follows [71](71-cells.md) and [78](78-a-returning-core.md).

**Summary:** to apply a difference of 25 MB, a returning node wrote 636 MB. It now stores each changed part of a block as a *patch* of the old one, and writes 204 MB.
That saves nothing on an idle machine whose memory has been used before, and up to half of the time on one where it has not. A rebuild takes 1.8 s of processor time when it runs alone, and about 3 s in a loaded node.
A fold takes 2.3 s alone and about 5 s in a loaded node, so it still misses its target of 2 s.

## The problem

Rebuilding after three hours of `freight` took 6 to 9 s in the swarm's runs. So we ran it by itself, at full size, on a snapshot that had been through ten hours of edits.
It took 1.7 s at best and 3.3 s at worst, with the same program on the same VM. The difference was all in the kernel, which took 0.4 s or 1.7 s to write the same files.
A VM pays much more for a page of memory that it has not touched before, and each page of a new file needs one.

Three hours change three documents in ten, and those are spread over every block. So all 260 MB of cells were written again. One block in two gains or loses a document, so half of the records and value hashes were too.

## The options

| Option | Outcome |
|---|---|
| Hash each document, and add the hashes up, so that unchanged ones are not hashed again | Not built. Each changed document must be hashed twice, old and new. With three in ten changed, that is about as much as hashing all of them once |
| Keep each epoch's cells in a layer of their own | Not built. A later write must take its field out of the older layer, so those are rewritten unless the working set moves on tidily |
| Drop new files from the page cache as they are written | Not built. Clients' reads would then pay for the same pages, and wait for the disk too |
| **Store a part as a list of stretches of the old one, and the new bytes** | Chosen. No hash and no difference changes, so it is each node's own affair |

A patch is kept only if it is at most half of the part. Its base is never a patch, and the next fold that changes the part writes it whole.
Folds make no patches. A patch on a patch would make reads longer each hour, and a patch against the first base would soon be too large to help the rebuild that needs it.

Three smaller changes came with it:

- A fold empties an old file once two fifths of it are garbage, and no longer at a quarter. It writes about 150 MB less, and the snapshot takes 1.7 GB of disk where it took 1.45.
- An empty disk is sent each range's records compressed together. The snapshot falls from 1,092 MB to 1,011. Serving it takes more processor time: 5.7 s against 3.4, in single runs of which the first was on a busier machine.
- A block's newest stamp is taken from its new cells, and no longer found by reading all of them.

## Results

Three million documents of `freight`, ten hours old, on one core of an otherwise idle four-core VM. Old is `2135002`, and new is `742e02d`. They ran alternately, three times, from saved snapshots, with the steps of `BenchmarkEpochs`.
Each figure is processor seconds, with the kernel's share in brackets. A fold here does not include scanning the overlay.

| | Old | New |
|---|---|---|
| rebuild after three hours | 3.32 (1.71), 1.83 (0.40), 1.70 (0.37) | 1.79 (0.26), 1.88 (0.30), 1.76 (0.27) |
| … MB written | 636 | 204 |
| fold an hour, twice in each run | 4.01, 3.65; 2.90, 3.93; 2.33, 3.32 | 2.89, 3.08; 2.26, 2.27; 2.28, 2.26 |
| … MB written | 638, 655 | 474, 516 |

**When pages are cheap, the new rebuild is no faster.** Finding what to copy costs what writing less saves. Its gain is that it has no bad case.

On `scatter`, at a thirtieth of the keys, three such pairs showed no difference: a rebuild took 0.12 to 0.19 s and a fold 0.43 to 0.79 s in both.
A read of a document that is not cached took 25 and 27 µs through patches, and 26 and 26 µs without (`BenchmarkEpochs -depots 60 -aged 10`, twice).

In a swarm of six full-size nodes on one eight-core VM, profiles gave 2.5, 3.0 and 2.6 s for a returning node's rebuild, in three runs. Folding an hour took 4.6 to 6.6 s.
An empty disk received 1,091 MB there, with headers, resends and live changes, in 142 s. On 30 nodes it had been 1,225 MB in 115 s.
The old program was not run in that swarm, and the 6 to 9 s are from other VMs, so the two cannot be compared.

## What is left

- **A rebuild still reads and hashes 500 MB.** Hashing is a fifth of it, finding the patches a seventh, and decoding the difference a third.
- **A fold is flat.** In a loaded node the overlay's scan is 23%, the merge 21%, working out cells 14%, decoding records 11% and system calls 10%. No function of ours takes over 4% by itself.
  Decoding only the fields that a change names would save about an eighth, by estimate. That did not seem worth a third way to fold a document.
- **A fold of `scatter` follows its input,** which is 60 million entries an hour from 600 writers. Only fewer entries can help, as [withdrawing beaten values](113-one-change-withdraws-a-backlog.md) and compacting earlier do.
