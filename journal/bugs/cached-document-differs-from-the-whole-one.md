# A busy document's cached form could give another read, or another write, than the whole document

**Status:** fixed

**Rank:** 2, wrong answer

**Exposed:** It could happen to a document with many undecided or lost conditional writes, mostly when a verdict changed afterwards.

## How it showed

The tests that compare a cached document with the whole one passed on their usual seeds, and failed on 23 of 2,900 others. A review traced each, and found three more differences by reading the code.

## The cause

There were many, of one kind: a rule told apart some entries that the cache took to be alike.

- A deadline did not name a lost renewal that had accepted a later one, nor a lost batch that had since fallen to a deadline. Such a batch could then stand when it should fall.
- A claim's witness did not list lost increments that were in the annex, so a later claim might not rest on them.
- A write did not remove a value that another's Removal had spared, or did not go on naming one that it had replaced. That value could show again.
- A claim did not rest on a Removal, or on the fall of a lost creation. A Reset did not outrank one from before a clock went back, or did not name one from before a lost value.
- A read left out a quarantine entry, since the Expiry that contested a cleared document's deadline had been dropped. This showed only in the last 1,300 of some 4,900 histories played after the other fixes.
- A read left out the entry of a put that changed nothing, which a delete had spared while it took that writer's later ones.
- A read counted one mark of two merged creations twice, and lost the sign that a document is provisional.
- Some writes named more than they needed to.

One was the whole document's fault. An empty object that a value had beaten was not listed as a conflict if it had once held a counter.

## The fix

In each case the cache now keeps the entries in question, takes them back from the annex, or reads the document whole. An edit is tried against the samples of lost claims in two settings, and not one.
The replay tells caches when a batch that had fallen anyway falls to a deadline. The beaten object is listed.

The comparison now includes what each conflict says. It had let a value drop a name that any writer's Removal covered, which hid one of these. It now allows that only for a plain Removal by the same writer, which travels ahead of the value.

This is not a proof. The cache is right only for as long as it knows every rule, so play more seeds after any change to one:
`go test ./internal/crdt -run 'Abridged|Annex' -all -effort 50 -first 10000`. With `-story`, a failure prints the document and what the cache had of it.

## What it cost

A few more entries stay for each field and writer. A write beside annexed claims is worked out up to five times, where it was three.
A deadline that is earlier than some lost claim's takes all lost claims back, and so does a Removal that spares a value which is not at hand. A conditional put goes through the members that lost claims added to.
One thing got cheaper: renewals of a hold no longer grow with its lost renewals.

## The test

`TestHistoriesInWhichACacheDiffered` and the stories beside it, in `internal/crdt/cache_abridge_regress_test.go`. `TestRenewalsCostNoMoreAsLostRenewalsPileUp` in `internal/storage/store`.
