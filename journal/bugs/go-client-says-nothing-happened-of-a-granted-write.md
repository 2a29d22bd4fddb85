# The Go client reports home_unreachable, "nothing happened", for a write that the home has granted

**Status:** fixed

**Rank:** 2, wrong answer

**Exposed:** It takes a rare combination. If a kept-alive connection is reset after a forwarded grant, net/http resends unseen, and the Go client reports home_unreachable (nothing happened) for a write that was granted.

**Found by:** a model testing clients and connectors on real nodes, at f4a07a2b. The kind and rank are model-labelled.

## How it showed

Promise: G2 and H4 (docs/homes.md#writing): after a lost answer "the outcome stays unknown until a repeat gets a 200, a 202 or a 412. The Go client repeats by
itself, and reports it so." 503 home_unreachable means "Nothing happened".

What a user does: a Go program takes 1 from a stock in another depot's zone, on a connection that it has used before. The home grants it, but the site's
links fail before the answer is back. The connection is reset once the depot has noticed that the home is out of touch.
Expected: outcome_unknown, as on a new connection (the control).
Got: home_unreachable. A program that takes it at its word asks again later, and the stock falls twice.

## The cause

net/http sends a request that has an Idempotency-Key again by itself, if a connection that it had used before breaks. So client/client.go, call,
never sees ErrUnreachable, and does not set inDoubt. writeWithNewKey counts such sendings, but only for keys_lost.

Shown in 3 runs of 3. It needs the Go toolchain.

## The fix

Sendings are counted on the connection, for every write. Once one may have taken effect, a refusal that takes no look at the idempotency key becomes `outcome_unknown`.
That also covers 401 and 403, which had the same fault when a token was revoked between two attempts.

## The test

`TestNoRefusalDeniesAnAttemptThatGotNoAnswer`, in `client`.
`lab/bugs/testdata/go-client-says-nothing-happened-of-a-granted-write` stages it on real nodes.
