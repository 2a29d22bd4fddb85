# A conditional deadline from a clock before 1970 tore a final batch

**Status:** fixed

**Rank:** 3, broken promise

**Exposed:** It took a depot whose clock read a time before 1970.

**Found by:** a developer, in a fresh tale with deadlines. Tales begin so early that a slow clock is below zero.

## How it showed

A late claim gave a deadline to a document that a final batch had edited. It should have lost. It stood, and the batch's edit was listed as `expired`.

## The cause

A seal says when the document's deadline was set, and an earlier Expiry does not count against it. With no deadline that time was taken as zero.

## The fix

It is now earlier than any timestamp.

## What it cost

Nothing.

## The test

`lab/sim/testdata/tales/a-deadline-from-before-1970-breaks-no-seal.txt`.
