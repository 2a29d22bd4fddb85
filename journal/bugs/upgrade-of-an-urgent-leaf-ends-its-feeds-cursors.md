# The upgrade of a leaf with urgent prefixes ends the cursor of every wider feed, though no prefix has changed

**Status:** fixed

**Rank:** 2, broken promise

**Exposed:** It takes only plain use.

**Found by:** a model testing the fixes to leaves and revocations on real nodes. The kind and rank are model-labelled.

## How it showed

Takes: an upgrade from f4a07a2b.
Promise: W4: a cursor lasts seven days, through restarts. docs/changes.md adds only a change of the prefixes.
Expected: 200. Got: 410 cursor_gone, so each copy must be made afresh.

Control: no urgent prefix.

## The cause

431ca662. changesOfBoth (internal/daemon/urgent/wider.go) refuses a plain cursor, which the bulk could still serve.

## The fix

The change that caused it was taken back: a wider feed is of one view again. So [the bug that it had mended](wider-feed-ends-without-an-earlier-urgent-write.md) is open.

## The test

It has no test in Go.
`lab/bugs/testdata/upgrade-of-an-urgent-leaf-ends-its-feeds-cursors` stages it on real nodes.
