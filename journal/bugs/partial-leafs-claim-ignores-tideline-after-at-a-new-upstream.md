# After a change of upstream, a partial leaf's conditional write is judged without writes that the leaf shows

**Status:** fixed

**Rank:** 1, wrong answer

**Exposed:** It takes an ordinary fault.

**Found by:** a model testing partial leaves on real nodes. The kind and rank are model-labelled.

## How it showed

Promises: S3, C1 and N2. A lone client added 5 at a cut-off depot, read 15 at the leaf, and set 12 there with `Tideline-After`. It got 412 for the version that it had read. With `If-Match: *` the stock ended as 17.

## The cause

A forwarded write waited only for the leaf's own changes and its pledges.

## The fix

It waits until the upstream has every change that the leaf shows in its keys, and otherwise gets 503.
An upstream that has sent a whole update has them. Until then, on each new link, it costs a round trip.

## The test

`TestAClaimIsNotJudgedWithoutWhatTheLeafShowsOfItsKey` in `lab/leafsim` fails without the fix.
`lab/bugs/testdata/partial-leafs-claim-ignores-tideline-after-at-a-new-upstream` stages it on real nodes.
