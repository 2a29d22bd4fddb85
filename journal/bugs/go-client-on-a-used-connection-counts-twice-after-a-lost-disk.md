# One call of the Go client still counts twice at a node that has lost its disk, if the client had used its connection before

**Status:** fixed

**Rank:** 1, wrong answer

**Exposed:** It takes an ordinary fault.

**Found by:** a model testing the fixes of hangs and thin links on real nodes. The kind and rank are model-labelled.

## How it showed

Promise: G1, one call takes effect at most once; docs/api.md, "the Go client adds to a repeat how long ago it was first sent".

A node's machine dies after an increment has reached another depot, and before it is answered. It comes back on an empty disk, and has
joined by the time that the client's connection is reset (a dead machine resets nothing, and keep-alives are 5 to 10 s apart).
Expected: keys_lost, and a count of 1. Got: no error, and a count of 2.

With --control the connection is new. It needs the Go toolchain, and is run from the project's root.

## The cause

84bc87d8 is incomplete. net/http sends a request with an Idempotency-Key again by itself when a used connection breaks, and that
repeat has no Tideline-First-Sent (client/doubt.go, tell). The ten-minute rule of 831e1fc6 rests on the same header.

## The fix

The client spells the header's name in lower case. net/http then does not find it, and repeats nothing that it has sent, so every repeat is the client's own.
To take `GetBody` away would not have stopped the repeat of a delete, and would have broken redirects. A caller's own `RoundTripper` finds the key under `idempotency-key`.

## The test

`TestEveryRepeatSaysWhenItWasFirstSent`, in `client`, which would also notice a change in net/http.
`lab/bugs/testdata/go-client-on-a-used-connection-counts-twice-after-a-lost-disk` stages it on real nodes.
