# A document with many lost claims, or with claims on ever new fields, costs more to read and write with each

**Status:** open

**Rank:** 2, crash or hang

**Exposed:** It can happen if a field with hundreds of lost claims since the last epoch is also set without a condition, or if conditional writes that each set a `ttl` add and remove members through a long outage.

## How it showed

After 800 conditional patches that each added a member and removed one, a write started from four times as many entries as after 200. So it did after as many lost claims. Each entry costs a fraction of a microsecond in every read and write.

## The cause

The cache abridged only what a later transaction of the same writer has written over. A lost claim is a quarantine entry, which every read counts. A claim on a field of its own has no successor, and a later claim on that field must follow it.

## The fix

The cache moves both to an *annex* (`crdt/annex.go`), a map that shares the replay's memory and scratch files. A read needs only their number.

- A field goes there with its claims once nothing at or beneath it shows, whether it came from the overlay or the snapshot. It comes back when an entry arrives for it, or an edit reaches it. A put takes back only the fields that it would have to name.
- A lost claim goes there unless it is among the twenty that a read names. The annex keeps samples of each sort, and an edit is tried with and without them. If that makes a difference, they all come back for that edit. So no rule of the merge has to know about the annex.

Keeping only hashes of the paths was rejected: an application that reuses old names would have had the whole history read again for each.
The first form of the trial was unsound, since a sample's transaction could be named for another of its entries. It now leaves those entries out.
The annex also relied at first on the newest claims, and so was made afresh whenever one of those fell. Each writer's last few now stay out of it.

One rule changed. A put with a condition removed again every member that an undecided claim had removed, so such puts grew with each member. It falls if that claim does, so it now leaves those alone.

**That mended the patterns above, and not the cause.** A review found two that still grow, and opened the bug again:

- Two depots keep claiming one field, and the loser then sets it without a condition. Each set writes a Removal that lists every lost value of the other depot, and none of those Removals leaves the cache. A read starts from 26 KB after 50 rounds and 126 KB after 200. Taking the lost claims back each time makes this slower than with no annex: 200 rounds took about 7 s, against 2 s, in one run on a loaded machine.
- A conditional patch with a `ttl` adds a member and removes one. Each takes every annexed field back, so 400 rounds took 16 times the steps of 100.

Left to try: a Removal that spares a range, or the values of fallen transactions by a [witness](../internal/crdt/ends.go), in place of a list; and a share that sums up what a deadline must name of the annexed fields.

The review also found that the cached form [could differ from the whole document](bug-cached-document-differs-from-the-whole-one.md), which is mended.

## What it cost

Scratch space, of about the size of the entries. A write to a document with over twenty lost claims is worked out up to five times.
In one run of `BenchmarkClaims`, where thousands of keys have a few dozen lost claims each and are seldom written twice, a write took 550 to 870 µs where it had taken 380 to 500.
A conditional put that loses no longer lists as removed the members that were gone before it. A put's receipt may name one more removal than it needs to.

Some writes must still name each of them, and take them all back to do so: a delete, a creation or a deadline goes through every annexed field, and a delete or a set may have to list every lost claim.
A scan, and the first read after a restart or a swap, still [take the document whole](bug-busy-document-must-fit-in-memory-after-a-restart.md).

## The test

`TestMembersThatComeAndGoCostNoMoreAsAnOutageGoesOn`, `TestLostClaimsCostLaterReadsAndWritesNothing` and `TestRivalsThatKeepMeetingCostNoMoreAsTheirLostClaimsPileUp` in `internal/storage/store`.
`TestADocumentWithAnAnnexReadsAndWritesAsTheWholeOneDoes` in `internal/crdt` compares every read and write with those of the whole document. Half of the simulator's depots abridge and annex at every step.
The reproduction is `lab/bugs/testdata/lost-claims-and-claimed-members-slow-a-document`. Its `writes_test.go` shows the first of the two patterns, and is expected to fail.
