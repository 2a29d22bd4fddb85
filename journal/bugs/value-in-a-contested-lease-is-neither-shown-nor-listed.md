# A plain write to a lease that several cut-off depots claim can end neither shown nor listed

**Status:** open

**Rank:** 2, lost data

**Exposed:** It has shown in one simulated history. It took a key with a `ttl` that three depots kept creating and claiming while out of touch, and a plain patch that created it too.

**Found by:** history 2724 at `889feeb3`. The kind and rank are model-labelled.

## How it showed

Depot d found the key absent and patched it, with no condition. Depots a and b had claims on it that d had not seen, or had seen lose. The key was absent again at d nine seconds later, and d claimed it.
After the epoch that folded all of these, the patch's value was gone, and was not among the lapsed values.

## The cause

It has not been traced, and no fix has been tried. The history does not shrink to a short story. We do not know whether the rules of format 10 caused it.

## The test

`lab/sim/testdata/open.txt` expects that history to fail. It needs a reproduction that does not depend on a seed.
