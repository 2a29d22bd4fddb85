# A member that lost a race is only in its depot's list, though nothing shows in its place

**Status:** open

**Rank:** 3, wrong answer

**Exposed:** It takes three depots that write one field at once, two a member of it and one a plain value, and then another member written over that value. Nothing is lost: the value is listed as superseded.

**Found by:** history 9125 of CI's 9,600, at `64d00d64`. The tale fails at `2336389f` too, before the change that led that history here. The kind and rank are model-labelled.

## How it showed

The first depot's `o.x` lost to the second's, and it listed and withdrew that. A patch of `o.y`, which had not seen it, then cleared the second's. The document had no `o.x`.

## The cause

It is not traced. By reading, a write over a plain value clears the members that lay beaten under it, and a value that has been withdrawn cannot come back in their place.

## What is left to try

No fix has been tried.

## The test

`lab/bugs/testdata/withdrawn-member-stays-hidden-once-the-value-that-beat-it-is-replaced` tells it as a tale, and is expected to fail.
