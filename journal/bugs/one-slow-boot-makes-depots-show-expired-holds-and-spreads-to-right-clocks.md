# After one depot boots with a slow clock, it shows holds past their deadlines, and so does any depot that reboots later

**Status:** fixed

**Rank:** 1, wrong answer

**Exposed:** It took one boot during an outage, with a clock that was 2 to 30 s slow.

**Found by:** a model testing clocks on real nodes. The kind and rank are model-labelled.

## How it showed

Promises: T1, B8, E12. Long after its time had been corrected, the depot showed every hold that had been running for 25 s more, as fresh, and refused claims on it. A depot with a right clock did the same after a reboot.

## The cause

A regression from the [grace](../450-a-grace-for-time-in-doubt.md). The first neighbour bore out a clock that was within 30 s. The second had it corrected, and the depot took that for a leap of the swarm's time. It then told of that leap to each depot that started.

## The fix

A leap ahead gives a grace only if some neighbour's clock had shown the node's time since it started. Otherwise nobody else can have set a deadline by that time.
To ask for most neighbours would also cover two depots that boot slow together. But half of a swarm that goes by the other half's slow clocks would then lose its grace, and holds would end early.

## What it cost

Two depots that boot with equally slow clocks, and meet before they are corrected, [still prolong holds by that error](two-slow-boots-make-right-depots-show-expired-holds.md). No write does more work.

## The test

`TestADepotThatIsOnlyCorrectedProlongsNoHold` in `internal/replica` fails without the fix. `lab/bugs/testdata/one-slow-boot-makes-depots-show-expired-holds-and-spreads-to-right-clocks` plays it on real nodes.
