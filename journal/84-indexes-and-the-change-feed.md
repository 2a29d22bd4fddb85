# Indexes and the change feed

**Status:** in use. Entries [109](109-local-tables-on-a-bad-disk.md) and [111](111-a-slow-index-and-a-slow-digest.md) amend it.

**Summary:** an index and a change feed are the same thing underneath: a local table with a row for each document under a prefix. Neither is written together with the document.
The keys that change are noted, and their rows are worked out later; after a restart or a rejoin the table is compared with the documents. So a write and a swap never wait for a table,
no crash can leave one wrong, and a feed's client pays only for what changed.

## The problem

A small dock application had to transfer 102 MB to find 199 held manifests among 200,000, and its feed into SQL scanned everything again after each restart or rejoin.

The usual answer is to write the index in the same transaction as the document. That does not fit here. A node applies 30,000 changes a second from other depots without reading the documents that they change,
and a rejoin replaces the whole snapshot by changing one pointer. Either would have to read every document that it touches. And snapshots keep no tombstones, so after a rejoin nothing says which keys went.

## The options

Only the last was built. The first three were turned down by argument, not by measurement.

1. **Use the snapshot's stamps as the feed.** Each record names the last epoch that changed it, so a cursor could be an epoch's number. But a client would be sent every document of the past hour again after each compaction,
   and the keys that went would still need a record of their own.
2. **Keep a log of changed keys.** It needs no reads. But it must be exactly right across a crash between a swap and the listing of what that swap removed, when the old snapshot may be gone,
   and every gap in it is a wrong answer for ever.
3. **Index the values in arriving changes, without reading.** That proposes too many keys, which is harmless, but ties the index to every rule of the merge: counters, claims and whole-object replacement each need a case.
4. **Keep a row of what was last seen for each key, and compare.** It costs a row for each document, and a read for each changed one. In return there is one way to recover from everything,
   the audit, and it does not matter why keys were missed: a crash, a rejoin, a repair, or more changes than memory holds.

The audit would be a full scan, but each row remembers the stamp of the record that it came from. A document with the same stamp, and nothing in the overlay, is passed over without being decoded.

## Why a query is never wrong

An index only proposes keys. The query reads each from one view and tests it, and does the same for every pending key. One gap remained: a change can be read a moment before its key reaches the watch hub.
A batch that moves a hold from one document to another could then show neither. So the hub records how far it has published, and a query waits until that covers its view; it scans if that takes over 50 ms.

## The store under the tables

goleveldb was chosen on how it fails, from reading the three libraries' documents and not by timing them. A node with a full or damaged disk must keep serving reads. Pebble ends the process when it cannot write its log.
bbolt has no checksums on its data pages, and rewrites a page for each changed key. goleveldb returns errors, and checksums every block; against that, it is no longer developed. It skips a damaged stretch of its log
in silence, which would lose a commit from the middle, so each commit leaves a numbered mark that gives that away.

## Cursors and time

A cursor must last seven days, and tombstones must not last for ever. Each day's cursors are covered by a lease that holds their lowest position, and tombstones below every lease are deleted. Days are counted in running time,
on the steady clock, so a wrong wall clock expires nothing. A lease also names the session that issued it. That catches a disk put back from an older copy, which would otherwise give the same serial numbers to other changes.

## What it costs

One node with 3 million documents of 1.3 KB under one prefix, no peers and no other load, on three cores of a shared machine. One run of
`go test ./internal/daemon/derived -run none -bench Tables -benchtime 1x -docs 3000000`, timed inside the process, so without HTTP.

| | |
|---|--:|
| a query for 200 documents, with no index | 21.8 s, in 600 pages |
| the same with an index, each time for documents that are not cached: median, and 99th percentile | 7.5 ms, 12.2 ms |
| building the index | 30.7 s |
| the first reading of a feed, of every document | 50.7 s |
| the feed after 1,000 documents changed | 36 ms |
| the audit after a restart: of the index, and of the feed | 1.4 s, 1.7 s |

One thing was worse than expected. While the two tables were built, LevelDB's own compactions took 58 s of processor time beside the 80 s of our steps, and they do not run at background priority as our steps do.

## A query among 3 million documents

At `28568c4`, a query by an index for 200 whole documents took 11 ms at the median, and 31 to 39 ms at the 99th percentile. In the first seconds after the index was built, it took 13 to 19 ms and up to 50 ms.
That was over HTTP, on one core of a VM with no other load and with memory for all the data, with 900 queries for each figure.
