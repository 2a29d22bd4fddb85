# Carry-over keeps only one of a key's quarantine entries that have equal values, so confirmed increments are in no list

**Status:** fixed

**Rank:** 2, lost data

**Exposed:** It takes a rare combination. carry-over puts a key's quarantine entries with equal values under one listing, so of five confirmed increments of 1 only one is listed, though it reports five.

**Found by:** a model testing the operator's tools on real nodes, at f4a07a2b. The kind and rank are model-labelled.

## How it showed

Promise: BK8, carry-over brings every write of a forked side over, applied or listed under fork/listed/; a quarantine entry that the
  kept side never had "is listed" (docs/runbooks/fork.md#2-carry-its-writes-over). Also B1 (brief).
What a user does: on the forked side, a depot books five cranes, each by the batch of docs/api.md#batches: a put with `if_absent`, and an
  increment of ship/ada by {"holds": 1}. The five claims lose, so ship/ada has five `lost-claim` entries of {"holds": 1}. The operator
  follows docs/runbooks/fork.md.
Expected: `tideline export fork/listed/` accounts for five increments of ship/ada.
Got: it has one. The command prints "listed ship/ada" five times and exits with 0. Step 4 then puts the forked folders aside, and the
  other four increments are neither shown nor listed.

## The cause

internal/cli/fork/write.go, listedKey, names a listing by a digest of its content, and held.go, readHeld, leaves the entry's id,
  change and time out of that. Equal entries are put under one key, each over the last.
Shown in 4 runs of 4. With --control the five amounts differ, and all are listed.

## The fix

The listing of a value that was set aside has its change, and is named by 128 bits of its digest, where 32 could collide. Each has a mark of its own, so one that has been settled does not come back from another copy of the forked side. At first that mark named the listing as a key that had been carried, so a second run listed the listings.

## The test

`TestEqualValuesThatWereSetAsideAreEachListed` in `internal/cli`.
`lab/bugs/testdata/carry-over-drops-equal-quarantine-entries` stages it on real nodes.
