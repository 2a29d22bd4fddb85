# A home on a new disk opens its zone afresh, and grants a key twice, if only an absent depot knows that it was open

**Status:** fixed

**Rank:** 2, wrong answer

**Exposed:** It takes a zone that is first opened just as a split begins, and the loss of the home's disk before that ends.

**Found by:** a model reading the code of homes, at f4a07a2b. The kind and rank are model-labelled.

## How it showed

In the simulator, the opening succeeded while the only depot with the record and a grant was away.

## The cause

With no record of the zone of its own name, a node asked nobody.

## The fix

A disk that finds its depot to have had another keeps the file `replaced`, and then calls the roll for that opening too. A depot's first disk still asks nobody. A lane cannot tell, since it shares its name, and still asks nobody either.

## The test

`TestANewDiskOpensNoZoneOfWhichOnlyAnAbsentDepotKnows` in `lab/zonesim`.
