# A leaf refuses a sound depot for good, and its writes never leave, after it has heard of a removal that the swarm never got

**Status:** fixed

**Rank:** 2, crash or hang

**Exposed:** It takes a rare combination.

**Found by:** a model testing the fixes to leaves and revocations on real nodes. The kind and rank are model-labelled.

## How it showed

Takes: a forced removal at a cut-off upstream (202 only_here), which then dies or is itself removed.
Promise: L2: a leaf's writes leave at once. V7: such a removal either spreads, or is lost with that disk.
Expected: the ship moves on to its second upstream, as on f4a07a2b. Got: it is offline, through restarts, and its alarm calls a current member removed.

Control: the cut-off port removes nobody.

## The cause

bc1fd72f. revoked.Record.NoteBans keeps a ban on any one upstream's word for ever. Nothing hands it in or takes it back.
  (f4a07a2b is stuck too if an update has brought the removal; the long pace here rules that out.)

## The fix

A leaf that has only been told of a removal waits for that depot's first pulse. If that says it is current, the swarm has not removed it, and the leaf forgets the removal. A revoked certificate stays barred, and is renewed to get out.

## The test

`TestALeafLinksToACurrentDepotWhoseRemovalWasLost` in `lab/leafsim`.
`lab/bugs/testdata/leaf-shuns-a-sound-depot-for-a-removal-that-was-lost` stages it on real nodes.
