# `carry-over --base` lists a delete that nobody made, if a document expired on both sides

**Status:** fixed

**Rank:** 3, wrong answer

**Exposed:** No release had it.

**Found by:** a model testing fixes of `carry-over` on real nodes. The kind and rank are model-labelled.

## How it showed

Each side gave a document a deadline, which passed. It was listed as `deleted`, since both sides had changed it.

## The cause

Any document of the base that both sides lacked was taken for two rival deletes.

## The fix

One that lapsed on the forked side is not. That costs nothing.

## The test

`TestWhatExpiredOnBothSidesIsNotListedAsDeleted`, in `internal/cli`.
