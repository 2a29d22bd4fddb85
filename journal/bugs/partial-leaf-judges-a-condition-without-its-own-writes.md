# A partial leaf, or a leaf's urgent prefix, judges a condition without the writes that it has just acknowledged

**Status:** fixed

**Rank:** 1, wrong answer

**Exposed:** It takes only plain use. At a partial leaf or an urgent prefix, a conditional write overtakes the same client's acknowledged plain write: create-if-absent gets 200 on a key just put, a delete on a replaced version gets 200, If-Match of the version just given gets 412, and the plain write is quarantined with no rival.

**Found by:** a model testing leaves on real nodes, at f4a07a2b. The kind and rank are model-labelled.

## How it showed

One client, one node, healthy links, and no other writer.

Promises: read your writes (B7, L3, PL1; docs/promises.md#the-five-promises, docs/leaves.md#what-a-leaf-promises); a write that
raced nothing takes effect, and a node's own writes arrive everywhere in the order that it made them (S7; docs/promises.md).

What a user does: at a partial leaf, or under an --urgent prefix, it makes a plain write, gets 200, and makes a conditional one.

    PUT k; PUT k with If-None-Match: *           expected 412   got 200, and the first put is quarantined as lost-claim
    PUT k; PUT k with If-Match: its version      expected 200   got 412
    DELETE k; PUT k with If-None-Match: *        expected 200   got 412
    PATCH k; DELETE k with If-Match: the version from before the patch
                                                 expected 412   got 200: the document is gone, and the patch is quarantined

## The cause

internal/replica/proxy/proxy.go, Forwarder.Forward, sends the request to the upstream at once, on the topic of questions.
The leaf's own changes go by the hand-in, at a later tick. The request names none of them, and neither Forward nor proxy.serve
waits for them, so it overtakes them. On a thin link, or after an outage, the gap lasts as long as the leaf's backlog does.

Seen in 3 runs of 3, in nearly every try of each. With --control the client pauses between its two requests, and all is right.

## The fix

The request waits at the leaf until the hand-in has been told that the upstream holds the leaf's last changes to its keys, and until that upstream has the writes that other depots made for the leaf. If the wait runs out, the answer is 503 and nothing was sent. A backlog under other keys holds nothing up.
It costs one round trip after a plain write to the same key, and no frame.

The first version told a repeat that had waited beside its first that nothing was written, though the first had gone. `TestARepeatThatWaitedBesideItsFirstIsNotToldThatNothingHappened` covers that.

## The test

`TestAClaimFollowsThePartialLeafsOwnWrites` in `lab/leafsim`.
`lab/bugs/testdata/partial-leaf-judges-a-condition-without-its-own-writes` stages it on real nodes.
