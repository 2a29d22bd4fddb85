# The memory of an oversized document

**Status:** in use since 2027-01-05. The earlier code is at `2135002`.

**Summary:** no write can take a document past 1 MiB, but a merge of concurrent writes can. Six patches of 40 kB then took a node to over 1 GiB.
We made the limit on paths grow with the fields, removed most copies of a large document, and had each epoch list such documents, so that the alarm needs no read.
Memory is now in proportion to the document: about three times its text, and 500 bytes for each field. It is still not a fixed amount. ([Since cut](bugs/merged-document-needs-unbounded-memory.md) to between 270 and 400.)

## The problem

[The second check from outside](93-the-second-check.md) had six depots each patch one document with 1,000 fields beneath one name of 30,000 bytes. Each patch was within the limits. We found three causes.

1. **Each entry spells out its path.** The patch above is 40 kB of JSON, and 30 MB of entries. A document's paths were limited to 32 MiB, but a merge adds up what each depot was allowed.
2. **Each use copied the document up to seven times.** For example, a read decompressed a table's block, cloned it, and copied it again for a cache that was too small to keep it.
3. **Spare buffers kept those copies.** A pool of buffers gives up only those that lie unused. One that had held a huge document served small ones for ever after, and kept the huge one alive.

## What changed

- The names above a document's fields may take 256 bytes for each field, and 64 KiB more. A merge of documents that keep this rule has the same bound for each field.
- A large block is decompressed once, into memory of its own. Buffers are sized before they are filled, and one that has held over 4 MiB of one document is dropped.
- Overlay tables are not merged if that would put over 32 MiB of one document together. So taking in changes, merging tables and sending runs need a fixed amount of memory, however large the document is.
- A document that is known to be oversized is read for one client at a time.
- A fold lists the oversized documents in the manifest. A node that rejoins or restarts so knows them too, and no node has to search.

## Measured

`BenchmarkOversized` in `internal/storage/store` gives the most live memory that each step adds, in MiB. Each figure is one run.

| Step | 600 depots add 1 MB of text each (572 MiB of JSON) | 6 add 83,000 fields each (5.7 MiB) | The same, beneath a name of 250 bytes |
|---|---|---|---|
| Taking in the changes | 323, now 323 | 178, now 185 | 236, now 236 |
| Merging tables | 3,663, now 0 | 0 | 723, now 0 |
| Making a run of one depot's changes | 1,920, now 124 | 54, now 40 | 283, now 77 |
| Reading it, before the fold | 1,934, now 1,144 | 210, now 132 | 460, now 294 |
| Reading it, after the fold | 2,496, now 1,144 | 142, now 134 | 437, now 255 |
| Scanning it, after the fold | 4,162, now 1,717 | 164, now 139 | 663, now 396 |
| The digest, the larger of two | 3,472, now 1,503 | 247, now 239 | 625, now 488 |
| Folding, the larger of two | 3,753, now 1,551 | 348, now 247 | 968, now 527 |
| Making a difference | 2,285, now 1,500 | 102, now 134 | 414, now 468 |
| Rebuilding from it | 2,698, now 2,071 | 170, now 198 | 666, now 528 |

The six patches of 40 kB needed 900 MiB to fold, and are now refused. The earlier figures come from a version of the benchmark that collected garbage without a pause, so small differences mean little.
Making a difference of many fields, and rebuilding from it, did not improve.

## The options that were not taken

| Option | Why not |
|---|---|
| Keep a path as a pointer to its parent and a name | It removes the first cause with no limit. But every rule of the merge compares and slices paths as strings, and a field would still cost some 400 bytes |
| Read and fold a document a part at a time | It is the only way to a fixed bound that shows every write. A table, a snapshot's record, a difference, an index and the API all take a document whole, so each would need a new form |
| Quarantine the latest additions once a document passes a ceiling | The brief says that nothing but a race with a delete or a claim is quarantined. And a node would still have to hold the additions in order to choose among them |

## What is left

- **Many depots that each add very many fields can still exhaust every node.** A node with 4 GiB can fold about six million fields in one document. That is some 70 depots which each add 1 MiB of 12-byte fields while they are cut off.
- A snapshot cannot hold a document of over 1 GiB.
- Beaten and quarantined values take memory like any others, but do not count toward the alarm.
