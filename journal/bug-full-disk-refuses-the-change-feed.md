# On a full disk, a large change feed gets 507, and then so does a small one

**Status:** open

**Rank:** 3, broken promise

**Exposed:** On a full disk, change feeds stop after about 400,000 documents between them, until there is room again.

## How it showed
With 600,000 documents the feed gave about 420,000, and then 507. A new feed of 150 documents then got 507 too.

## The cause
A feed stores a row for each document before it serves it, and on a full disk all feeds share 64 MiB of memory for those.

## The fix
There was no time to try it. What is left to try: serve a feed's first pass from the store's own view, as a scan is served, and store its rows only when there is room.

## What it cost
Nothing yet.

## The test
There is only the expected failure. The reproduction is `lab/bugs/testdata/full-disk-refuses-the-change-feed/run`.
