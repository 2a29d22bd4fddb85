# 392. A lane keeps its store

**Status:** built.

**Summary:** A change of urgent prefixes no longer deletes the lane and starts another. The lane takes its new share as any partial leaf does, and only the keys that move wait.

## The problem

The old lane was started with its old share, handed everything to the node with the other keys, and was deleted. That never ended if the certificate no longer allowed that exact share, or if the budget held the other node back. Every urgent key was shut meanwhile. If the record of the share was lost, the lane was deleted with its unsent writes.

## Options

| Option | Why not, or why |
|---|---|
| Narrow the old share to the certificate, and lift the budget | It ends. But a ship with no budget left would fetch a whole epoch merely to add a prefix, with all its urgent keys shut until then |
| Keep the store, and hand over only what moves | Chosen. Adding a prefix costs only that prefix. The lane keeps its zones' permit, its feeds and its own writes |

## Who owns what

| | |
|---|---|
| What may be written | The certificate. An upstream guards a lane by that, not by the lane's share |
| A zone, with its deadlines and its alarm | The node whose prefixes have it. The other passes over it |
| The budget | The node with the other keys. It is lifted only while that node takes keys back |
| A wider watch | That node's hub, in which the lane's changes are named too |
| A wider feed | That node alone. A cursor over both was built and [taken back](bugs/wider-feed-ends-without-an-earlier-urgent-write.md) |

`TestALeafStaysAHomeAsItsZoneBecomesUrgent` expected a zone to close when another prefix was added. It now expects that zone to go on granting.

## What it costs

Taking a prefix away can overrun the budget by an epoch and an update. A leaf keeps the name and version of each urgent key in memory, and scans them at each epoch, so that wider watches need no reset. Neither was measured.
