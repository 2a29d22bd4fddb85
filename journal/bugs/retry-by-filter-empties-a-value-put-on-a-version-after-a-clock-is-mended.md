# A retry by filter leaves `{}` in place of a value that a put on a version set over an object, if a fast clock was mended in between

**Status:** fixed

**Rank:** 3, lost data

**Exposed:** A conditional batch must remove a member under a fast clock, a put on that version must replace or leave out its object under a right one, and both must lose. After a clock was wrong, retry such entries by id, the latest last.

**Found by:** a model reviewing the fix for [other overwrites](retry-by-filter-empties-a-value-set-over-an-object-after-a-clock-is-mended.md). The kind and rank are model-labelled.

## How it showed

In a story, and not on real nodes. A batch removed `state.crane`, and a put on that version set `state` to "sailed". After a retry by filter the field read `{}`.

## The cause

A put on a version writes nothing for a member that has gone (`State.isRemovedForNow`), or each would name every member that had ever gone. So it leaves no sign that it had seen the removal, and timestamps order the two.

## The fix

In format 11, a put on a version names what a faster clock wrote in a member that has gone, but only beneath a field that it changes (`editor.followFastClocks`).
A cache's annex remembers its latest timestamp, and gives those members back only to a put that is no later (`recall.beneathChanges`). So with right clocks it does no more work.

## What failed on the way

At first the put named any such removal that no other did yet. A write from the annex then named less than one from the whole document.
To name only removals, and only beneath an object that showed, mended every pair of lost batches. But it left 12 of 1,092 random triples wrong, where this leaves 2: see [its neighbour](retry-by-filter-puts-a-members-increment-over-a-later-value.md).

## What it cost

Until an epoch takes a fast clock's claims, each put on a version that replaces their object names their members again.

## The test

`TestARetryInBulkGoesByTheMembersThatAPutOnAVersionHadSeenGo`, in `internal/crdt`.
