# An epoch can take an `expired` entry out of the quarantine, or add one, when the deadline that it went by was another creation's

**Status:** open

**Rank:** 2, wrong answer

**Exposed:** It takes creations of one key at several depots that merge, each with its own `ttl`, and a later write that finds the document expired.

**Found by:** histories 5112 and 4167.

## How it showed

In 5112, D's value was listed as `expired` before a fold, and in no entry after it. The snapshot still had the value, but now as due by its own deadline. In 4167, two entries appeared in the same way.

## The cause

A creation that a write has cleared away goes by the latest deadline of the document that it had merged into, which may lie in another creation. After the fold it went by one of its own.

| History | Before the fold | After it |
|---|---|---|
| 5112 | Another creation's deadline, overruled, so all is listed | Its own, so its value is due |
| 4167 | Another creation's deadline, which takes its values | Its own, contested, so all is listed |

`State.expire` records a contest, and copies such a deadline, only when it gets as far as its loop. In 5112 a transaction was waiting, so it returned at once. Why 4167 kept no copy is not known.

## What is left to try

Nothing has been tried. The fold could keep the deadline of every cleared creation, whether or not it ends any. That changes hashes, so it belongs to format 9.

## The test

`lab/bugs/testdata/fold-changes-a-cleared-creations-deadline` is expected to fail.
