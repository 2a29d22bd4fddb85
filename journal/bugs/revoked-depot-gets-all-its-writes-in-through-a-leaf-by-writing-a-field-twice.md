# A revoked depot gets all its writes in through a leaf that wrote nothing after them, if it writes one field twice

**Status:** fixed

**Rank:** 2, security

**Exposed:** No release has it.

**Found by:** a model testing the fixes to leaves on real nodes. The kind and rank are model-labelled.

## How it showed

The leaf's only put had reached every depot before the revocation. The stolen depot's later documents and deletes reached the swarm all the same.

## The cause

A regression of [the fix for a full leaf's put](leaf-loses-half-of-its-put-if-its-revoked-upstream-wrote-the-field-again.md). It compared the put with the time of the depot's first change that the swarm lacks, and took a change that had been overwritten for an earlier one.

## The fix

From format 11 on the put's Touch names each writer's last change that it found, and the leaf hands back only if the swarm lacks one of those. That is a dot for each writer with unfolded changes in that document.
In formats 8 and 9 a Touch can name nothing, so the comparison stays until the swarm has moved on: it loses nothing, and lets such a depot in.

## The test

`TestALeafsEarlierPutLetsNoRevokedDepotIn` in `lab/leafsim` fails without the fix.
`lab/bugs/testdata/revoked-depot-gets-all-its-writes-in-through-a-leaf-by-writing-a-field-twice` stages it on real nodes.
