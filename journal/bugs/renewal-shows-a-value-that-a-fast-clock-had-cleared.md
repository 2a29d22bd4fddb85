# A renewal brings back the fields of a creation that a fast clock had cleared away

**Status:** fixed

**Rank:** 3, wrong answer

**Exposed:** It takes a depot whose clock is an hour fast, and that creates a key with a `ttl`, finds it expired and creates it again. Another depot has created the key too, and renews the merged document twice. The second renewal shows the first creation's fields again. Nothing is lost.

**Found by:** a developer, in one of about 60,000 fresh tales of retries with deadlines.

## How it showed

A depot showed `{}`, and gave the document a new `ttl` by a write with no fields. It then showed `{"e":true}`, which the fast depot had written and later found expired.

## The cause

This is from reading the entries. Whether a clearing holds depends on the deadline that the cleared creation goes by, and that was the one which the first renewal had set for both creations. The second renewal was not meant for the cleared one, but took the first's slot. The creation then went by its own deadline, an hour ahead, and so its clearing was void.

## The fix

Such a renewal carries the Expiry whose slot it takes, and the cleared creation goes on being judged by that (`internal/crdt/deadline_displaced.go`). It does so only if that deadline has passed, and the clearing is from its writer's future. So it keeps what was true before the write, and ends nothing that was not ending.

To write that Expiry into the cleared creation would not do, since a replay takes each change to set one deadline on a key.

## What it cost

Such a renewal is about twice the size. It also lets [a displaced deadline tear a batch](displaced-deadline-tears-a-batch.md), which is open.

## The test

The tale `renewal-keeps-the-deadline-of-a-cleared-creation`, in `TestTalesThatOnceFailed` in `lab/sim`. `lab/bugs/testdata/renewal-shows-a-value-that-a-fast-clock-had-cleared` (at `ad775b05`) passes.
