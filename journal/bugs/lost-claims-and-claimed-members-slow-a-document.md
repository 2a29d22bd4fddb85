# A key that is deleted and created again among claims can cost more to read and write each time

**Status:** open

**Rank:** 2, crash or hang

**Exposed:** It can happen if, with no epoch, a key is deleted and created again thousands of times, and its claims keep losing, or are on ever new fields, or conditional batches create or delete it, or only some of its deletes have a condition. Each round then takes up to 0.1 ms and 20 bytes more than the one before.

## How it showed

After 800 conditional patches that each added a member and removed one, a write started from four times as many entries as after 200. So it did after as many lost claims. Each entry costs a fraction of a microsecond in every read and write.

## The cause

The cache abridged only what a later transaction of the same writer has written over. A lost claim is a quarantine entry, which every read counts. A claim on a field of its own has no successor, and a later claim on that field must follow it.

## The fix

The cache moves both to an *annex* (`crdt/cache_annex.go`), a map that shares the replay's memory and scratch files. A read needs only their number.

- A field goes there with its claims once nothing at or beneath it shows, whether it came from the overlay or the snapshot. It comes back when an entry arrives for it, or an edit reaches it. A put takes back only the fields that it would have to name.
- A lost claim goes there unless it is among the twenty that a read names. The annex keeps samples of each sort, and an edit is tried with and without them. If that makes a difference, they all come back for that edit. So no rule of the merge has to know about the annex.

Keeping only hashes of the paths was rejected: an application that reuses old names would have had the whole history read again for each.
The first form of the trial was unsound, since a sample's transaction could be named for another of its entries. It now leaves those entries out.
The annex also relied at first on the newest claims, and so was made afresh whenever one of those fell. Each writer's last few now stay out of it.

One rule changed. A put with a condition removed again every member that an undecided claim had removed, so such puts grew with each member. It falls if that claim does, so it now leaves those alone.

**That mended the patterns above, and not the cause.** A review found two that still grow, and opened the bug again:

- Two depots keep claiming one field, and the loser then sets it without a condition. Each set writes a Removal that lists every lost value of the other depot, and none of those Removals leaves the cache. A read starts from 26 KB after 50 rounds and 126 KB after 200. Taking the lost claims back each time makes this slower than with no annex: 200 rounds took about 7 s, against 2 s, in one run on a loaded machine.
- A conditional patch with a `ttl` adds a member and removes one. Each takes every annexed field back, so 400 rounds took 16 times the steps of 100.

Both of those are now mended.

- A Removal that spares lost values has a *floor* for each writer, and says nothing of what lies beneath it (`crdt/merge_sparing.go`). The floor is where an earlier Removal left off, if that is in force wherever the new one is: the writer's own plain one, or one that a claim falls with.
  So each lists only what has lost since. If a value that was spared has come to stand, the next Removal starts from the bottom, once. The cache drops the Removals that only set a floor, and the annex tells which values to spare without giving them back.
  With 220 rounds behind it, a round of that pattern took 66 ms. It now takes 2 ms, after 70 rounds and after 390. Claims that release the field, which were worse still at 160 ms, take 4.
- A deadline names only each writer's last value that is not due. The annex keeps those in order, and gives back the few that could be it (`crdt/cache_annex_deadlines.go`).

Letting a Removal take only what follows the last lost value needs no list at all, but was rejected: an older value would come back if the newest then fell.
In 11,200 random stories each write was made both with floors and without. No depot showed a value or a conflict under the one that it did not under the other. One story stopped at [another bug](chain-cut-by-an-epoch-folds-differently.md).

A wider search found that a plain delete listed every lost claim on its key, as did the next. It only needs the fold to wait for them, so it now names each writer's last. With that pattern a read starts from 11 KB after 50 rounds and after 200.

**The bug stays open, since more still grows.** The first two are in the reproduction.

- A deleted incarnation stays in the cache if a lost claim wrote to it.
- So does one with a claim on a field that has not been claimed since. Each delete and creation also takes every annexed field back.
- A claim on a key rests on the fall of each lost creation that lies before its writer's last deleted one. In the pattern above, a round sends 602 bytes after 50 rounds and 1,958 after 200.
- A set or a claim of a [busy total](setting-a-busy-total-names-every-batch.md) lists its lost bookings, or those that stand if they are fewer.
- By reading: a batch whose condition is on another key has no Removal to count on but its writer's plain ones. And a deadline takes back each field that holds a lost claim, or a counter that a claim removed.

Moving a deleted incarnation to the annex, as one that a lost claim created is moved, was worked through and not built. The annex keeps the newest entries of every incarnation whose creation stands, and its samples go by incarnation, so both rules would have to change.
It would also not help the claims on new fields: a sample cannot tell which of them a later claim must follow.

Left to try: an annex for whole incarnations, from which a claim takes back those that have its paths, and a range for the falls that a claim rests on.

The review also found that the cached form [could differ from the whole document](cached-document-differs-from-the-whole-one.md), which is mended.

## A survey

Some fifty ways to create, edit and delete one key were each played for hundreds of rounds, with no rivals. That found two more causes, which are mended: [deletes in batches doubled in size](deletes-in-batches-double-in-size.md), and
[a claim on a plain creation looked at every earlier claim](claim-on-a-plain-creation-looks-at-every-earlier-claim.md). It also found that a claim's record can name something of every earlier round, so that what is sent and stored grows with the square of the rounds:

| The rounds | What a record names | Bytes more in each round |
|---|---|--:|
| Each claims a new field | every such claim, and the release of its document | 12 to 21 |
| A conditional batch creates the key, and a plain delete ends it | every such batch | 9 to 18 |
| A claim creates it, and most but not all of its deletes have a condition | every such release | 14 |
| A conditional batch deletes it | one such batch in sixteen | 1 |

For the first, a claim was made to name only each writer's last claim on a field of a deleted document. A round then sent 468 bytes throughout, where it had sent 12,832 after 600.
But 3 of 1,815 random stories ended otherwise. In the one that was traced, a claim stood that used to fall with an old release, and so beat another. It was not shown that no claim would fall for nothing, and the cache grew as before, so that was not kept.
A record that could name a range of a writer's transactions would mend all four with the same verdicts. It needs a new format.

## What it cost

Scratch space, of about the size of the entries. A write to a document with over twenty lost claims is worked out up to five times.
In one run of `BenchmarkClaims`, where thousands of keys have a few dozen lost claims each and are seldom written twice, a write took 550 to 870 µs where it had taken 380 to 500.
A conditional put that loses no longer lists as removed the members that were gone before it. A put's receipt may name one more removal than it needs to.

Some writes must still name each of them, and take them all back to do so: a delete or a creation goes through every annexed field, and a delete may have to list every lost claim.
A Removal that spares has about ten more bytes for each floor. Since Removals now differ in other ways, a claim may rest on other batches than before, among those that only removed again what was gone.
A scan, and the first read after a restart or a swap, still [take the document whole](busy-document-must-fit-in-memory-after-a-restart.md).

## The test

`TestMembersThatComeAndGoCostNoMoreAsAnOutageGoesOn`, `TestLostClaimsCostLaterReadsAndWritesNothing` and `TestRivalsThatKeepMeetingCostNoMoreAsTheirLostClaimsPileUp` in `internal/storage/store`.
`TestADocumentWithAnAnnexReadsAndWritesAsTheWholeOneDoes` in `internal/crdt` compares every read and write with those of the whole document. Half of the simulator's depots abridge and annex at every step.
`TestWritingOverAContestedFieldCostsNoMoreAsLostClaimsPileUp` in `internal/storage/store`, and `TestACacheBearsRemovalsAmongLostClaims`, `TestASparedValueThatComesToStandCanBeRemoved` and `TestADeadlineNamesAValueInTheAnnex` in `internal/crdt`, are for the floors and the deadlines. `TestADeleteNamesOnlyEachWritersLastLostClaimOnItsKey` is for the delete.
The reproduction is `lab/bugs/testdata/lost-claims-and-claimed-members-slow-a-document`. Its `deletes_test.go` and `records_test.go` show what is left, and are expected to fail.
