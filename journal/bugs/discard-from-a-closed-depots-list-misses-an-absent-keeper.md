# A superseded value of a closed depot that is discarded while one keeper is away stays listed at that keeper

**Status:** fixed

**Rank:** 3, wrong answer

**Exposed:** It took a list whose owner was closed or away, and a keeper of it that missed a discard or was restored from a backup.

**Found by:** a tester of the operator's tools, on real nodes

## How it showed

One of a closed depot's three keepers was stopped for 15 s, and a value was discarded elsewhere. That keeper went on listing it for good.

## The cause

A discard went only to the keepers in touch. The others were to hear of it from the owner, which had gone.

## The fix

While an owner is out of touch, each keeper asks its fellows for a sum of their discards: when they meet, and once a minute. If that is news, or the fellow's copy goes further, it fetches the records of the values that have left (`superseded/fellows.go`). A keeper that returns may list such a value for the few seconds until then.

## What it cost

Six small questions a minute for each list whose owner is away or closed.

## The test

`TestAKeeperThatMissedADiscardHearsOfItFromItsFellows` and `TestARestoredKeeperHearsFromItsFellowsWhatAnAbsentOwnerHadSettled` in `internal/daemon/node`.
