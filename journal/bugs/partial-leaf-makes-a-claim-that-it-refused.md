# A partial leaf on a thin link answers a claim with 412, and some seconds later the claim takes effect all the same

**Status:** open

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

## The test

`lab/bugs/testdata/partial-leaf-makes-a-claim-that-it-refused` stages it on real nodes.
