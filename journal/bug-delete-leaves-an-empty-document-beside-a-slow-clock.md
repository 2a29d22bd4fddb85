# A delete can leave an empty document showing at its own depot, after retries beside a slow clock

**Status:** open

**Rank:** 3, wrong answer

**Exposed:** The one known case takes a depot whose clock is an hour slow, short deadlines, and two depots that delete and create one key while one of them retries empty entries. The key still answers `{}` after a delete. No value was lost in it.

**Found by:** the simulator, in one of 5,500 fresh tales of retries with deadlines. It shows at `6b3581bf` too.

## How it showed

A depot deleted a document that it showed as `{}`, and then still showed `{}`. So it did not read its own write.

## The cause

It has not been traced.

## What is left to try

No fix has been tried. Trace which creation shows after the delete, and why `editor.endAll` left it.

## The test

`lab/bugs/testdata/delete-leaves-an-empty-document-beside-a-slow-clock` has the tale, and is expected to fail.
