# One memory budget

**Status:** in use (`e2884f9`).

**Summary:** a node's memory was whatever its buffers came to, doubled by the garbage collector, under a fixed limit that could make
the collector thrash. It now has one budget, sized from the machine. Buffers take shares of it, and the collector's limit follows the heap when it has to.

## The problem
On `freight` a node's live heap was 250 to 380 MB, and its peak 1.2 GB, because Go lets the heap double between collections. On a depot with 4 GiB, that
is memory taken from the kernel's cache of the snapshot. Under contended claims the live heap came near the fixed limit of 1.2 GiB. The collector then ran
without a pause, and folds took minutes.

## The options
| Option | Figures | Outcome |
|---|---|---|
| A lower fixed limit | prototype at 560 MiB: peak 0.61 GiB against 1.04, but taking in runs cost 9.5 s against 3.8 | It brings the thrashing nearer. |
| A lower `GOGC` | not tried | Small nodes would collect more often for nothing, and nothing would bound large ones. |
| Count every allocation against the budget, and make callers wait | not built | It needs every package's help, and waiting for memory can deadlock sync. The large buffers are few, and each has a bound already. |
| **Shares for the buffers, and a limit that is set again after each collection** | below | Chosen. |

The budget is three sixteenths of the machine's or container's memory, and at most 768 MiB for each core that the node may use. The second rule is for several nodes
on one large machine. A memtable takes a twelfth (64 MiB, where it had 80), and the block cache, the relay's tail and its runs take smaller shares.

The collector's limit is the budget, unless the live heap needs more. So the budget is a target and not a wall, and a node that needs more takes more.

## A wrong guess: a quarter to spare is enough
The first rule left the collector a quarter of the live heap. That suits `freight`, whose heap is mostly buffers that the collector need not look into.
Under `contend` at full rate the heap was 540 MB, full of pointers, and collecting took 35% of the core. A collection's cost goes by the bytes that it must scan,
so the room to spare is now at least twice that many. We have not run `contend` again with only this change.

## Results
Full-size `freight` on 30 one-core VMs with injected delay and loss, a third returning. One run each, on different VMs, with the old merge and the old relay.

| | Peak memory, MiB | Longest pause for a swap, ms |
|---|---|---|
| before (`d43f095`) | 1,215 | up to 27, in earlier runs |
| with the budget (`26735c0`) | 996 | 0.16 |
| and without [deferred flushes](74-deferred-flushes.md) | 820 | 0.04 |

Outside the return itself the last run stayed at 735 MiB or less. Its peak is above the budget, and we suppose that the old relay's tail and runs were the cause.
[The sizing guide](../docs/scale.md) has the figures of the final design.

## The swap's pause
A swap copied the cut, and rebuilt the clock of every writer, while it held the writers' lock. That is only a tenth of a millisecond of work, but on a full core the
kernel sometimes takes the processor away in the middle of it, and every writer then waits too. The new clock is now worked out first, and the lock is held for a few
microseconds. If a local write comes in between, the work is done again under the lock. This makes a long pause rare, and cannot make it impossible.

## What is left
- Not everything is a share. The differences that a node keeps for others, the pieces that wait for its builder, and the cache of busy documents have fixed bounds, 128 MiB together.
- The shares are sized for the standard budget. At the least budget of 192 MiB, nodes with a quarter of the full data peaked at 305 to 342 MiB.
