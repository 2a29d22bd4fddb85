# One `tideline increment`, or one call of the Go client, counts twice and reports success

**Status:** fixed

**Rank:** 1, wrong answer

**Exposed:** It takes an ordinary fault.

**Found by:** a model testing clients and connectors on real nodes, at f4a07a2b. The kind and rank are model-labelled.

## How it showed

Promise: G1, "one call takes effect at most once", with retries for five minutes at most; G10, a write that a command retries takes effect once.

What happens: the node is killed after it has made the write and before it answers (here it waits for --copies). While the client waits
to try again, its process or machine is paused (Ctrl-Z, a closed lid, a suspended VM) for over ten minutes.

Expected: on waking it gives up, with the outcome unknown, and the counter is 1.
Got: it sends the write again, with a key that the node has rightly forgotten. It exits 0, and the counter is 2.

With --control the pause is short. Otherwise it takes 11 minutes.

## The cause

client/client.go, call. The deadline and mayBeForgotten are looked at only before backOff, never between that and the next sending.
(They also go by the steady clock, which stands still while a machine is suspended.)

## The fix

A repeat says how long ago it was first sent, by the later of the client's two clocks, and a node refuses one that is older than its keys. The reproduction takes eleven minutes, so it runs only with `-heavy`.

## The test

`TestARepeatIsRefusedOnceItsKeyMayBeForgotten`, in `client`.
`lab/bugs/testdata/paused-client-counts-an-increment-twice` stages it on real nodes.
