# A partial leaf answers 422 or 504 when the idempotency key of a refused claim is used again

**Status:** fixed

**Rank:** 3, broken promise

**Exposed:** It takes only plain use.

**Found by:** a model testing partial leaves on real nodes. The kind and rank are model-labelled.

## How it showed

Promise: S4, a refused write is judged afresh. After a 412, the same key with the present version got 422. The very same request got 504 once that upstream had gone.

## The cause

The leaf notes the key and the depot before the first sending, and no refusal took that back.

## The fix

When the depot has refused every sending, and no other request has had the key, the leaf durably frees it before it answers (`proxy/keys.go`). A request that comes meanwhile waits.
It costs such a refusal one sync at the leaf. After a 504 the key stays in use, since the first sending may yet arrive.

## The test

`TestARefusedClaimLeavesItsKeyFree` in `lab/leafsim` fails without the fix.
`lab/bugs/testdata/partial-leaf-remembers-the-key-of-a-refused-claim` stages it on real nodes.
