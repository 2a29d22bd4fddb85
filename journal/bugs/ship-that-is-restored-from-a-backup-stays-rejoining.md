# A ship that is restored from a depot's backup stays `rejoining` and stale, and `status --wait` never returns, if some of its values lapsed before the backup and some after

**Status:** fixed

**Rank:** 1, crash or hang

**Exposed:** It takes an ordinary fault.

**Found by:** a model testing the upgrade to format 10 on real nodes. The kind and rank are model-labelled.

## How it showed

Takes: a ship's lost disk, and a seed backup that is an epoch old. It is the same on f4a07a2b.
Promise: BK3, any full leaf may start from any depot's backup, of any age (docs/runbooks/new-ship.md#on-a-link-too-slow-for-that).

Expected: it becomes current.
Got: "rejoining (fetching superseded values)" and the alarm `list_incomplete`, on a sound link. That was seen for two minutes, and through another epoch.

With --control nothing of the ship's lapses after the backup.

## The cause

a leaf holds no list, but noteDuties (internal/protocol/aside/tend.go) gives it a duty for any whose files came with the backup. Its own list names it,
so noteFetched (assessment.go) waits for the later segments, which it never fetches.

## The fix

One test, `Aside.holds`, says whether a node holds a list, and is false at a leaf. So a leaf waits for no segment, and has no alarm for those that it lacks.

## The test

`TestALeafWaitsForNoPartOfItsOwnList` in `internal/protocol/aside` fails without the fix.
`lab/bugs/testdata/ship-that-is-restored-from-a-backup-stays-rejoining` stages it on real nodes.
