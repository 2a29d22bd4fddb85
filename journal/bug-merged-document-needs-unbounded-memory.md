# A document that a merge takes past the limit needs about 43 MiB of memory for each depot that added to it

**Status:** open

**Rank:** 3, crash or hang

**Exposed:** If dozens of depots each add up to a mebibyte of small fields to one document while they are cut off, every node can run out of memory when it reads or folds that document.

## How it showed

With 6 depots' patches a scan took 255 MiB, and so did a fold. With 24 each took over 1,000 MiB.

## The cause

A read and a fold each resolve all of a document's entries at once, at some 500 bytes for each field.

## The fix

Nothing has been tried yet. One way is to resolve a document a range of fields at a time, after settling its incarnations, in reads, folds and digests alike. Another is a ceiling that is applied in the agreed order of writers, with what lies beyond it listed in the quarantine. That needs a new reason for the quarantine, and changes the fold.

## What it cost

Nothing so far.

## The test

There is none in the ordinary suite. The reproduction is `lab/bugs/testdata/merged-document-needs-unbounded-memory`.
