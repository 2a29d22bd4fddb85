# After one conflict on a document with many fields, each read of it at the losing depot took half a minute

**Status:** fixed

**Rank:** 1, crash or hang

**Exposed:** It takes two depots that both change thousands of fields of one document.

## How it showed

With 30,000 superseded values, a read took 25 to 35 s and a put 74 s.

## The cause

The document was parsed from its start for each superseded value. A write did that twice, and read the whole list again for each of its edits.

## The fix

Each object is read once into a table of its members. A write reads each key's list once.

## What it cost

Nothing.

## The test

`TestAWideDocumentWithSupersededValuesCostsNoMoreThanItsFields` in `internal/daemon/superseded`.

## The review

The reproduction holds. Nothing else was tried.
