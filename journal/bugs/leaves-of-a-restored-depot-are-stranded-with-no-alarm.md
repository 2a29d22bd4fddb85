# The leaves of a swarm that is restored to an earlier epoch send no writes, and raise no alarm

**Status:** fixed

**Rank:** 2, lost data

**Exposed:** It takes a swarm's only depot being restored from a backup of an earlier epoch.

**Found by:** a model testing leaves on real nodes, at f4a07a2b. The kind and rank are model-labelled.

## How it showed

The leaves were `offline`, with no alarm, and their writes never left. A leaf with every key later had one alarm for each epoch that it had refused: 81 after 81.

## The cause

A leaf sends nothing to an upstream on an earlier epoch, and took that always to pass.

## The fix

After a minute of that, the leaf raises `fork`, and names `carry-over`, which [now reads any leaf's folder](leaf-on-a-later-epoch-can-never-follow-a-refound.md). Refused epochs make one alarm.

## The test

`TestALeafSaysOnceThatItsRestoredSwarmLacksItsEpoch` in `lab/leafsim`, and `TestTheWritesOfALeafWhoseEpochIsLostAreCarriedOver` in `e2e`.
