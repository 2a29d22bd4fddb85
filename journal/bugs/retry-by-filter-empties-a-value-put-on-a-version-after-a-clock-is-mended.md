# A retry by filter leaves `{}` in place of a value that a put on a version set over an object, if a fast clock was mended in between

**Status:** open

**Rank:** 3, lost data

**Exposed:** A conditional batch must remove a member under a fast clock, a put on that version must replace or leave out its object under a right one, and both must lose. After a clock was wrong, retry such entries by id, the latest last.

**Found by:** a model reviewing the fix for [other overwrites](retry-by-filter-empties-a-value-set-over-an-object-after-a-clock-is-mended.md). The kind and rank are model-labelled.

## How it showed

In a story, and not on real nodes. A batch removed `state.crane`, and a put on that version set `state` to "sailed". After a retry by filter the field read `{}`.

## The cause

A put on a version writes nothing for a member that has gone (`State.isRemovedForNow`), or each would name every member that had ever gone. So it leaves no sign that it had seen the removal, and timestamps order the two.

## What was tried

The put named such a removal if no other did yet. That passed this story, and its puts did not grow. But a cache moves the member to its annex, and a write from there named less than one from the whole document: `TestADocumentWithAnAnnexReadsAndWritesAsTheWholeOneDoes` failed.
The annex would need a list of its removals by time, to bring back only those that are not older than a write. That has not been built.

## The test

`lab/bugs/testdata/retry-by-filter-empties-a-value-put-on-a-version-after-a-clock-is-mended` is expected to fail.
