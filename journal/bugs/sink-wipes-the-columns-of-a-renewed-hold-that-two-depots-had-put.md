# The sink resets the columns of a renewed hold, if two depots had once put that same document

**Status:** fixed

**Rank:** 2, lost data

**Exposed:** It takes a document that was put twice with the same content, and then an outage in which it seems to expire. No release has it.

**Found by:** a model testing earlier fixes on real nodes. The kind and rank are model-labelled.

## How it showed

A row that was marked paid got the column's default. The value was left only in `tideline_kept`.

## The cause

The sink tells documents apart [by their time of creation](../500-a-row-that-comes-back.md). That can change while the JSON does not, and the feed then named no key.

## The fix

Once a client has asked a feed for those times, its rows have them, and a change of one lists the key. That costs such a feed one more read of each changed document, which was not timed.
To call equal content the same document was rejected, since every holder of a lock may write the same.

## The test

`TestADatedFeedNamesADocumentWhoseCreationAloneHasChanged` in `internal/daemon/derived`.
`lab/bugs/testdata/sink-wipes-the-columns-of-a-renewed-hold-that-two-depots-had-put` stages it on real nodes.
