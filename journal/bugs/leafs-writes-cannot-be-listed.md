# `/v1/members/NAME/writes` answers 404 for a leaf

**Status:** fixed

**Rank:** 3, broken promise

**Exposed:** It takes only plain use: a ship's crew could not ask what had become of its writes.

**Found by:** a model testing leaves on real nodes, at f4a07a2b. The kind and rank are model-labelled.

## How it showed

It answered that no member had that name, even at the leaf.

## The cause

`Lists.Outcome` knew only the members.

## The fix

It takes a leaf's name too, and asks for no list of superseded values under that, since a leaf keeps none.

## The test

`TestALeafListsWritesUnderAnUrgentPrefixAsTheLaneHasThem` in `e2e`.
