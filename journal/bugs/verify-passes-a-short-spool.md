# `tideline verify` passed a shortened `superseded.spool`, and a damaged record of the time

**Status:** fixed

**Rank:** 3, broken promise

**Exposed:** It took damage to just those files. Each has a second copy, so nothing was lost by it alone.

**Found by:** a tester's lead.

## How it showed

With half of the spool or of `time` cut off, or all of it, `verify` called the folder sound.

## The cause

It checked the spool's lines, but not how far they go. It did not read `time` or `time.2`.

## The fix

It compares the spool's last line with the database, as a start does, and reports the two other files as `time`. A missing `SPARE`, `time` or `time.2` is still no damage, since a sound folder lacks them if its disk was full or its first start was cut short.

## What it cost

`verify` reads the spool twice, and prints one more line.

## The test

`TestVerifyFindsAShortSpoolAndABadRecordOfTheTime` in `internal/daemon/superseded`.

The lists have since been [replaced](../135-segments-for-values-kept-aside.md), and the tests of their old workings went with them. The nearest now is `TestVerifyFindsAShortSegmentAndABadRecordOfTheTime`.
