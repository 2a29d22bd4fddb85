# A number as one symbol

**Status:** the format for runs is in use. The change to the rebuild was built in `02c98f1` and removed in `32c0f22`; [entry 71](71-cells.md) later found a better way.

**Summary:** unpacking a backlog decoded each number as about eight separate yes-or-no choices. Coding a number as one symbol made unpacking over a third faster, for 1 to 3% more bytes.
That saves too little to see in a whole rejoin. A second idea, copying a document's unchanged fields during a rebuild, gained 4% at best, and was taken out.

**Background.** A *run* is a writer's packed backlog ([entry 28](28-packing-runs.md)), with one *row* for each field. A *flag* is one yes-or-no choice in an arithmetic code. FSE (finite state entropy) is the table-driven coder inside Zstandard.

2027-01-04

## The problem
On one core, a rejoin waits for two things: rebuilding the snapshot, and unpacking everyone's runs. We looked for a third off either. **Unpacking lost over a third; the rebuild did not.**

## Runs
[Journal 39](39-taking-in-a-backlog.md) found that only fewer flags would help. Most flags belonged to numbers, each of which took about eight.

Now a number is one symbol, for its length and first bits, and the rest go as they are. Symbols with the same odds are stored together, with a table (FSE), and decoded a page at a time.
Pages lie in the order in which they are first needed, so [the format](../docs/formats/runs.md) names none, and one piece of code still runs both ways. Flags that are truly yes or no still learn as they go.

Before and after `b98ceee`, taking turns on one processor of a shared machine. Times are nanoseconds for each row, the median of each of three runs.

| Run | kB | Unpack, before | After |
|---|---|---|---|
| `freight`, writes at random moments | 87.0 → 88.2 | 549, 502, 489 | 331, 242, 255 |
| `freight`, played as net effect | 63.8 → 65.3 | 407, 370, 413 | 325, 233, 237 |
| `freight`, half an hour | 18.8 → 19.3 | 513, 537, 434 | 320, 250, 266 |
| `scatter` | 1,213 → 1,220 | 499, 410, 414 | 323, 284, 271 |
| `churn`, six minutes | 64.1 → 66.0 | 387, 330, 364 | 248, 281, 199 |
| `large`; UUIDs; decimals | 1,236 → 1,237; 427 → 432; 95 → 95 | | |
| one row; ten rows | 0.066 → 0.079; 0.247 → 0.281 | | |

| `BenchmarkBacklog`, until the last run shows; both builds at once | Before | After |
|---|---|---|
| `freight`, 200 runs | 623, 587, 619 | 434, 451, 477 |
| `scatter`, 40 | 886, 921, 814 | 655, 583, 665 |
| `churn`, 100 | 520, 551, 596 | 391, 418, 472 |

That is a quarter off the whole, or 0.4 s of a fast core in the main job, for 0.3 MB more. **It is too little to see on the VMs:** three rounds on 30 took 53.5 s without it, and 55.4 and 52.4 with it and other changes.

**The first version took 3.5% more bytes, and failed two tests of size.** Tables cost about 40 bytes each, and cannot follow odds that shift. The tests are as they were. What won the bytes back, on `freight` at random moments:

| | kB |
|---|---|
| pages of 1,024, 2,048, 4,096 or 32,768 symbols | 90.2, 90.0, 89.9, 89.8 |
| 8,192, and two sets of odds, for keys where documents have few rows or many | 88.5 |
| half as many tables for times | 88.3 |
| one bit after the highest in a symbol, not two (`churn` grows by 1%) | 88.2 |

We had expected small pages to follow the shifts, but their tables cost what that saved. Tables of 256 to 2,048 states made no difference.
What is left is flat: flags, numbers, and spelling the rows out again are each about an eighth.

## The rebuild
Of a rebuild, decoding the old record and encoding the new were a fifth, and most of a changed document's fields stay as they were. So we built what [journal 29](29-a-cheaper-rebuild.md) had only weighed, and
copied those fields as bytes (`02c98f1`). We expected an eighth.

| Median seconds, both builds at once | Before | Copying |
|---|---|---|
| a tenth of `freight` | 0.345 | 0.331 |
| 30 depots, after 21 hours | 0.261 | 0.258 |

Finding where a field ends costs nearly what decoding it does, and such fields were the cheapest to encode. It is out. Nothing else is over an eighth: hashing, system calls, copying, the columns, guessing times.
A third would take a snapshot whose blocks need not all be hashed and written again, and we know of none.
