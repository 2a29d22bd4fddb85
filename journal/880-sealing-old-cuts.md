# Sealing old cuts, and holding the index once

2027-01-10

**Status:** in use in format 11. It supersedes [journal 244](244-keeping-every-cut.md).

**Summary:** a manifest keeps its last 32 to 64 cuts. Older ones become documents under a system key, which no fold rewrites, and which are read when a counter asks. The list of writers still grows, and the snapshot's index is still in memory, but is copied less.

## The problem

Every fold copied, hashed and stored all past cuts. Among 10,000 busy writers that is 175 MB after a year, and a hub's epoch took 5.7 s and 1.3 GB for its age alone.

## The options

| Where old cuts go | Verdict |
|---|---|
| Files of their own, chained by hash | They would need their own fetch, mirror, backup, scrub and repair |
| In memory, shared between epochs | No copying, but the memory still grows by 175 MB a year |
| One document for each writer, rewritten as it grows | Each rewrite would travel in a difference |
| **Documents that never change, each with 32 cuts of 64 writers** | Chosen. All of the above comes free, and one writer's past is one short scan |

A block is base64 in an ordinary document, so that whatever walks every key can resolve it. The compressor takes most of that third back.

The merge cannot report a failed read: `covered` returns a bool, far down. A panic might leave a lock held, and a flag that stayed set would stop a cut-off node for one bad block.
So the snapshot counts such failures. A read, a write and a fold each compare the count before and after, the cache keeps nothing from a view that saw it rise, and the judge starts again.

The simulator's layouts seal every 2 to 6 cuts, and its model keeps them all in memory. So each history checks the sealed ones.

## The index

A start read both copies of the index whole, and then made three copies of its blocks. A fold made two beside its parent's. Now a long index is streamed into one allocation, and a fold writes into room that it has sized by its parent.

To read the index on demand was not built. About 40 places take the blocks as one slice, and emptying old packs needs a second pass over all of them. To map the one allocation from a file would page it for free, but a full disk would then be a crash.

## Figures

These are single runs on a busy machine.

| A hub among 10,000 writers, a year old | Before | After | When new |
|---|--:|--:|--:|
| Processor for an epoch | 5.7 s | 1.85 s | 0.25 s |
| Peak memory | 1,302 MiB | 324 MiB | 52 MiB |

We did not run 30 million documents, but a snapshot alone with as many blocks, a million, and a soft limit of 640 MiB. It holds 277 MiB once open, and 607 during an empty fold.
The process peaked at 636 MiB, and at 896 when a fold began before the last parent had been collected. **So a whole node of that size is not shown to fit in 768 MiB, and probably does not.**

## What stands in the way

- **A cut still names every writer there has been,** as do the eras and the list of writers: about 40 bytes for each start of a node, in each manifest. A clock is one map everywhere, so that is a larger change.
- **A fetch holds the index three times** at its end: the base's, each range's, and their copy. So does a fold that adds over 3% to the blocks.
