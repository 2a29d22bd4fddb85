# At a leaf, the list of a depot's writes under an urgent prefix has the lane's Tideline-As-Of, but the paced view's content

**Status:** fixed

**Rank:** 1, wrong answer

**Exposed:** It takes only plain use. /v1/members/NAME/writes under an urgent prefix carries the lane's Tideline-As-Of but the paced view's content, so it lacks writes from long before that time.

**Found by:** a model testing leaves on real nodes, at f4a07a2b. The kind and rank are model-labelled.

## How it showed

Promises: L7 (docs/leaves.md#how-old-an-answer-is: the leaf holds all that a current upstream held at that time), and
docs/leaves.md#urgent-prefixes (a request for urgent keys alone is answered as at a partial leaf).

What a user does: a ship runs with --pace 10m --urgent order/. A depot puts order/1, and the ship's scan shows it. A client then
asks the ship for GET /v1/members/depot0/writes?outcome=kept&prefix=order/.

Expected: order/1, or a Tideline-As-Of from before the put.
Got: an empty list, with a Tideline-As-Of from seconds after the put.

## The cause

internal/daemon/urgent/route.go has no method Outcome, so the embedded node with the other keys answers, while AsOfKeys
goes by the prefix.

Seen in 3 runs of 3. With --control no prefix is urgent.

## The fix

The lane lists what was kept. The other outcomes need lists that only the other node can fetch, so they carry the older `Tideline-As-Of`. It costs nothing.

## The test

`TestALeafListsWritesUnderAnUrgentPrefixAsTheLaneHasThem` in `e2e`.
`lab/bugs/testdata/list-of-writes-under-an-urgent-prefix-is-older-than-its-as-of` stages it on real nodes.
