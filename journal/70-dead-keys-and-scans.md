# Deleted keys, and scans that starved a node

**Status:** in use.

**Summary:** a node that could not compact grew slower with every key that it deleted, until its scans
starved everything else. Scans now remember the ranges of dead keys that they have passed, a page does bounded work, and pages take turns.

## The problem
A deleted key stays in the overlay until an epoch folds its delete. A scan had to decode every such key between two living ones. In a run
with many deletes and no quorum, scans arrived faster than they finished, each took an equal share of the one core, and nodes stopped answering.
The plainest case is a queue: after 200,000 jobs have been created and deleted, finding the first job that is left passed all 200,000.

Reading the code showed a second case. A swap does not empty the memtable, so on a quiet node the dead keys were still passed *after* the compaction.

## The options
Only the last was built. The others were ruled out by reasoning, and have no figures.

| Option | Why not |
|---|---|
| Drop dead keys from the overlay | Peers may still need the deletes, and a fold needs exactly the changes up to its cut. |
| Flag dead keys in each table as it is flushed | It cannot help with keys that live in the snapshot and are deleted in the overlay, nor with the memtable. |
| Keep an index of living keys, updated by every change | Applying a change reads nothing today. This would add a read of the document to 30,000 changes a second, on nodes that may never scan. |
| **Let scans note what they pass** | Chosen. It costs nothing until a scan meets 16 dead keys in a row, and each dead key is then passed about once in an epoch. |

A note is a range of keys, kept in memory. Any new row inside a range splits it before the row shows. A swap or a restart forgets all notes.
The hard part is that a scan reads an old view. Its note must not hide a write made since, so the overlay checks the range against the
memtable as it takes the note. And a newer view's note must not hide a document from an older view, so each note says from which view on it holds.
`TestDeadRangesNeverHideADocument` scans old and new views in random order; we removed each of the four guards in turn, and it failed each time.

## Bounded pages, and turns
The first scan after a swap still has to pass the dead keys once. So a page ends after 50,000 keys that it does not list, and `next` says where to go on.
A page can therefore be empty without being the last.

The kernel shares a core evenly among threads, so many scans at once crowd out sync however short each is. Pages now run one at a time (up to four on a
large machine), in order of arrival. When 256 are waiting, more are refused with a 503. There is no timer and no state to reset: the node serves again
as soon as the queue has room. Digests and counts have a queue of their own, since one of them takes seconds.

## Result
Three real nodes, one cut off, 200,000 keys created and deleted. The median of 15 scans for one key went from 0.4 ms before the deletes to 0.9 ms after (one run).
The first four of those scans do the learning, and return empty pages.

## What is left
Dead keys that are spread thinly, fewer than 16 between two living ones, are still passed one by one. That makes a page up to 16 times slower, and no more.
