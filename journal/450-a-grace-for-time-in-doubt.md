# 450. A grace for time that may never have passed

**Status:** in force.

**Summary:** A node does not count a leap of the clocks against any `ttl`, nor the time of a reboot that nobody has checked. It does that as it reads, so no format changes. Errors of about a second are trimmed off where readings prove them, and a claim waits out the rest.

## The problem

A depot [puts its own deadlines off](266-a-ttl-keeps-its-length.md) when clocks are set. But it may be away, and after a reboot nobody knows whether there was a leap. In both cases a live hold read as absent, and could be claimed.

## The options

| Option | Why not, or why |
|---|---|
| Others write the postponement | 600 depots would each write to the document, and race its renewals |
| Keep the old time for good | The swarm could never have its clocks mended |
| Judge every deadline by the old time for a while | Holds that are taken after the leap would last longer by all of it |
| Judge each deadline by the leaps since it was set | Built. An Expiry has its timestamp and its `ttl`, so one that has been put off gains nothing twice |

A proposer keeps its epoch's time short of the earliest deadline that it spares. It finds that by a search in the background, at pauses that grow to ten minutes, and forgets the leaps once the search finds nothing.
A leap back cancels one ahead, in either order. At first it did so in only one, and a hold lasted 20 s too long after the clocks were set back and forward again. So a hold that is taken between those two has no grace, and relies on its own depot.
A deadline that has been brought forward with the leap back [gets the leap ahead in full](bugs/live-hold-is-given-away-when-a-leap-back-is-undone-while-its-depot-is-away.md).

## What it costs

- At a lone depot, or one that starts cut off, a stop of over a minute with a reboot lengthens every `ttl` by as much, even if the clock is right. A document that expired in the last 20 s before a crash shows again for as long. `members vouch` ends both.
- Nodes may differ on `expires` meanwhile.
- A claim on another depot's hold that has just expired is answered up to half a round trip later, and at most 2 s.
- A read or write loads one more pointer, and tests an empty list. That was not timed.

## Tests that were replaced

Three needed a hold to end early, in order to check what follows. Each checks the same as before, by another way in.

| Test | Now |
|---|---|
| `TestADepotThatKnowsTheTimeRebutsAClaimFromAFastClock` | The fast depot has also lost its record of the time |
| `TestASmallClockErrorLosesNoPass` | The error is 90 ms of 100, and was 900 of 1,000 |
| `TestALoneDepotsClockThatIsSetWhileItsMachineIsOffLosesNoBooking` | An operator vouches for the wrong clock |

The tests in `e2e` that open earlier releases' folders wanted each stored deadline exactly, even at a node that starts cut off. There it may now be later, by no more than leaves its whole `ttl`. It must be exact once the node is in touch.
