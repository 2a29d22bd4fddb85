# A partial leaf on a thin link answers a claim with 412, and some seconds later the claim takes effect all the same

**Status:** fixed

**Rank:** 1, wrong answer

**Exposed:** It takes only plain use.

**Found by:** a model testing zones and leaves on real nodes. The kind and rank are model-labelled.

## How it showed

Takes: plain use (a claim that needs over 3 s to reach the upstream, and a key that is released just after the refusal).
Promise: D12 and C1, docs/api.md#errors: "A request that gets a 4xx has changed nothing". G2 and G10 say the same of the client and the commands.
Expected: after the 412, and Bea's release, the berth is free.
Got: it is Ada's on every node, for good. Her client sent one request, was told no, and so will never release it.

--control leaves the link fast. --urgent does the same under a full leaf's urgent prefix.

## The cause

protocol/ask searches after 3 s, and sends the request again when the search is answered, which is just before the first answer comes.
replica/proxy, Forwarder.send, passes on any answer below 500 though another sending is unanswered (Outcome.Unanswered), and Depot.write
remembers no refusal, as a zone's home does. So the second sending is judged afresh.

## The fix

A refusal is the answer only once every sending of the request has been refused. If one stays unanswered, the answer is 504. A request whose search was answered by the same way waits a second before it is sent again, so a slow one is seldom sent twice.

We did not have the depot remember refusals, as a home does. An older upstream would not, and a client may use a key again after a 412.
A sending that got 504 can still arrive after its client's repeat has been refused, as at any node.

## The test

`TestAClaimThatWasRefusedIsNeverMade` in `lab/leafsim`, and `TestARefusalIsTheOutcomeOnlyIfEverySendingIsRefused` in `internal/protocol/ask`.
`lab/bugs/testdata/partial-leaf-makes-a-claim-that-it-refused` stages it on real nodes.
