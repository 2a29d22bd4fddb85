# A confirmed booking was erased, unlisted, by the `ttl` of a depot that never saw it

**Status:** fixed

**Rank:** 1, lost data

**Exposed:** It takes a hold that is renewed or made permanent while a cut-off depot writes the same key with a `ttl`.

## How it showed

A hold was confirmed with `ttl=never`, and was final. A cut-off depot gave the key four seconds to live. After the return the key was absent, and the booking was in no list.

## The cause

The first writer had accepted a deadline, and that made its values due by any later one. Nothing asked whether somebody had lifted it since.

## The fix

A deadline that raced a write which gave the document longer to live is *contested*, and takes nothing: all of the document is listed as `expired`. A fold keeps the longer Expiry for as long as it contests, even if its own entry is discarded.
We weighed sparing only the values that the rival had not seen. But a rival that saw the hold, and not its confirmation, would then still erase the booking. The later deadline still wins, so the document does leave the store, and a retry brings it back.

A review tried a rival that arrives epochs later, renews twice, or clears the document itself. The booking was listed each time.

## What it cost

After such a race the quarantine also lists values that could have gone, such as the rival's own.

## The test

`TestADeadlineThatRacedALongerOneTakesNothing` and `TestDiscardingTheEntryOfALongerDeadlineLeavesTheRestListed` in `internal/crdt`. The model has the rule as `wasOutlastedUnseen`.
