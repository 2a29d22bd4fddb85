# An expired counter's entry has increments that raced nothing, beside those that raced the deadline

**Status:** open

**Rank:** 3, broken promise

**Exposed:** It takes a depot that adds to a counter both before and after it hears of the document's deadline. The entry has the sum of both, so a retry brings back too much. Nothing is lost.

## How it showed

An audit compared `docs/promises.md` with [the list of promises](../lab/promises/list.md). The page gave this as a detail of expiry, but P6 says that a write that raced nothing is never listed.

One depot gave a document a minute to live. Another added 1 before it heard of that, and 10 afterwards. The entry had 11, and should have had 1.

## The cause

A depot's increments of a counter are one running total. It notes how many it had made when it first heard of the deadline, but not what they came to, so expiry lists the total whole.

## The fix

None has been tried. The note could carry the amount as well as the count.

## What it cost

Nothing yet.

## The test

`lab/bugs/testdata/due-increments-are-listed-with-those-that-raced`, which is expected to fail.
