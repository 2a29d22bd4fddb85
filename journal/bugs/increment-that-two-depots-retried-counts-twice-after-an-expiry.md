# An increment that two depots retried counts twice, if an epoch expires its document before the second retry arrives

**Status:** fixed

**Rank:** 2, wrong answer

**Exposed:** It takes a rare combination.

**Found by:** a model testing every promise against a record of clients on real nodes. The kind and rank are model-labelled.

## How it showed

Takes: two depots that retry one entry while apart, an expiry and an epoch meanwhile, and a retry of what is listed.
Promise: D3, no write counts twice; Q6, an entry that two depots retry takes effect once.

Expected: n = 5. Got: the one +5 is both lapsed and quarantined as expired, and their retries give n = 10.

With --control only one depot retries.

## The cause

the fold hands out the first twin as a lapsed value, whose retry has a stand-in writer (Kept.sign, internal/crdt/retry_kept.go)
and so no tie to the original increment. The late twin is listed with the same increment, and nothing relates the two.

## The fix

From format 10 on, increments that lapse with one retry's copy are listed with no other. The fold marks the retry's Settle, so a twin that comes later goes without being listed or lapsing again (`State.lapsesWhole`). A twin in a document that stands still shows.

That costs a flag, and a look at the twins of each retried counter that expires.

## The test

`TestAnIncrementThatHasLapsedIsNotListedWithALateTwin` in `internal/crdt`. `lab/bugs/testdata/increment-that-two-depots-retried-counts-twice-after-an-expiry` stages it on real nodes.
