# A delete takes the values of a cleared creation, though another depot had renewed it

**Status:** fixed

**Rank:** 3, lost data

**Exposed:** It took two creations of one key, a fast clock that cleared one of them away, a delete of the rest, and a renewal at a third depot that had heard of neither the delete nor the last deadline.

**Found by:** a developer, in tales that went on from [another bug's](renewal-shows-a-value-that-a-fast-clock-had-cleared.md).

## How it showed

A depot showed `{}` and deleted it. A value of the cleared creation, which another depot still showed and had renewed, was then neither shown nor listed.

## The cause

A delete also ends a cleared creation whose deadline lies in the deleted document, or it would come back. That End took the values that were due by the deadline. But only an epoch may do that, since a renewal may be on its way.

## The fix

That End takes nothing (`editor.endUnshown`).

## What it cost

Those values are listed in the quarantine even if nobody had renewed them.

## The test

The tale `delete-takes-nothing-of-a-cleared-creation`, in `TestTalesThatOnceFailed` in `lab/sim`. `lab/bugs/testdata/delete-takes-a-cleared-value-that-another-depot-renewed` (at `ad775b05`) passes.
