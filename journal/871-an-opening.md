# An opening

**Status:** in use, for depots, from protocol 12.

**Summary:** a returning depot's epoch and clock follow its hello, and what it lacks comes unasked. A short return takes 3.5 round trips from its first packet, where it took 5.5.

## The problem

After TCP and TLS, a depot spent one round trip on greetings, one on the difference, and one on the changes since the cut. Its own writes waited for a question and an answer. On `geo` each is 1.3 s.

## Options

| Option | For and against |
|---|---|
| New fields in the hello | The mesh would have to carry other protocols' bytes. A frame behind the hello shares its packet, and is dropped with a link that is refused |
| Every new link is opened so | Eight neighbours would each send the same. So only one is, while the depot has none |
| The relay subscribes early, and holds its stream until the swap | It saves one round trip, not two, and adds a state to every subscription |
| **One batch, all or nothing, of at most 16 KiB** | Chosen. TCP's first window carries no more, and a storm's changes fail the count before any is read |
| Blocks are simply pushed | The fetch then asked for them too. A *volunteer* message stands in for the request, and the fetch begins when that comes, not at the next tick |
| TLS's early data, or TCP Fast Open | Each would save one more. Go's server has no early data, and Fast Open needs a setting of the machine. Not built |

## Measured

Round trips from the end of the TLS handshake, in the simulator with no loss (`opening_test.go`). Protocol 11 is the old way.

| | Gets everything, before | After | Has handed in, before | After |
|---|--:|--:|--:|--:|
| No epoch missed | 2.0 | 1.0 | 2.5 | 1.5 |
| Two missed | 3.0 | 1.0 | 3.5 | 1.5 |

## What is left

- More than 16 KiB of changes, or a range's difference of over one block, take the usual round trips. So a swarm of 600 gains only the manifest's.
- A leaf has a hello of its own, and still needs a question and an answer before it hands in.
- A depot calls itself current later than this, once it has its proof.
