# A partial leaf's feed says that a zone's live document is deleted for good, so the sink drops its row

**Status:** fixed

**Rank:** 1, lost data

**Exposed:** It takes a home that is the leaf's upstream, and is cut off from the other depots.

**Found by:** a model testing earlier fixes on real nodes. The kind and rank are model-labelled.

## How it showed

The leaf moved to an upstream that lacked the grant. The row went at once, and came back without its note.

## The cause

`View.MayReturn` answered no for every key of a zone, before it asked whether a partial leaf might have dropped it.

## The fix

It asks that of the grant's record, which it finds as a get does.

## The test

`TestALeafVouchesOnlyForADeleteThatItHasBeenSent`, in `internal/storage/extract`.
`lab/bugs/testdata/partial-leaf-says-a-zones-live-grant-is-deleted-for-good` stages it on real nodes.
