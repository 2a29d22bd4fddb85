# After a failure of its log, a depot confirms copies without making sure that the word of its list's keeper has left

**Status:** fixed

**Rank:** 1, lost data

**Exposed:** It could happen if a depot's log failed while it ran, and its disk was then lost before its earlier changes had reached another depot.

## How it showed

A review suspected that `?copies=` could confirm after a restart while only one disk said who keeps the list of superseded values. A restart proved sound, since each start writes that word again. But a depot whose log fails takes a new writer without a restart, and then it confirmed with no word from that writer. The test shows the missing check; it does not go on to lose the disk.

## The cause

Only one writer's changes arrive in order. The word was repeated once in each start, and the confirmation counted only the present writer's changes. A withdrawal of beaten values relied on the same order.

## The fix

The word is repeated once for each writer, and the confirmation counts the changes of all of this start's writers. A withdrawal could still overtake the word if the writer changed in the moment between the two; that was not tried.

## What it cost

One small write after each change of writer.

## The test

`TestEachWriterSaysWhereTheListIsKept` in `internal/daemon/node`.

The lists have since been [replaced](../135-segments-for-values-kept-aside.md), and the tests of their old workings went with them. The nearest now is `TestCopiesAreConfirmedAfterTheWriterHasChanged`.
