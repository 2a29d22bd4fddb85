# An expired counter's entry has increments that raced nothing, beside those that raced the deadline

**Status:** fixed

**Rank:** 3, broken promise

**Exposed:** It takes a depot that adds to a counter both before and after it hears of the document's deadline. The entry has the sum of both, so a retry brings back too much. Nothing is lost.

**Found by:** an audit of the documents against the promises.

## How it showed

An audit compared `docs/promises.md` with [the list of promises](../../lab/promises/list.md). The page gave this as a detail of expiry, but P6 says that a write that raced nothing is never listed.

One depot gave a document a minute to live. Another added 1 before it heard of that, and 10 afterwards. The entry had 11, and should have had 1.

## The cause

A depot's increments of a counter are one running total. It notes how many it had made when it first heard of the deadline, but not what they came to, so expiry lists the total whole.

## The fix

A depot whose total has raced the document's deadline leaves it as it is, and counts on in another. It goes back to the first once a renewal has seen that, so totals do not pile up.

To note the amount in place of the count was weighed first. But sets, retries and discards all take a total from its beginning, and each would have had to leave a stretch at its end.

## What it cost

One more total, of about 40 bytes, until the next epoch. A depot that hears of ever shorter deadlines while nobody hears from it starts one for each.

## The test

`TestOnlyTheIncrementsThatRacedADeadlineAreListed` and `TestRacesWithDeadlinesDoNotPileUpTotals` in `internal/crdt`, and `lab/bugs/testdata/due-increments-are-listed-with-those-that-raced` (at `ad775b05`).
