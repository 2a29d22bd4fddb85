# One unreadable sector in the list of superseded values made reads leave out the depot's own writes

**Status:** fixed

**Rank:** 1, wrong answer

**Exposed:** It took one bad sector under `superseded/`, and a restart.

## How it showed
Of 200 documents with a beaten write, 138 answered 200 with no trace of it. There was no alarm and no repair.

## The cause
Only a bad checksum counted as damage. Loading stopped at the I/O error with the filter of keys half filled, and the list was then taken for whole.

## The fix
A refused read or open is now damage, and the salvage and the second file are read page by page. A list that did not load is never taken for whole, whatever the error, so its documents are refused and not shown in part.
If the disk refuses part of the second file during a salvage, that file is kept, and is tried again until it has been read whole.

A review read the fix, saw its test fail with only this fix taken out, and found no way round it.

## What it cost
While neither file can be read, every document is refused, since nothing says which have such values.

## The test
`TestATableThatTheDiskWillNotReadIsMended`, in `internal/daemon/superseded`. The keeping of the second file has no test of its own.

The lists have since been [replaced](../135-segments-for-values-kept-aside.md), and the tests of their old workings went with them. The nearest now is `TestTwoFilesThatAreDamagedInDifferentPagesMendEachOther`.
