# A fold that can be cut at any key

**Status:** in use from format 9. Shares are now called shards, and [211](211-shards-on-different-disks.md) joins them across disks.

**Summary:** to fold a large return once, on several nodes, a fold must give one hash however its keys are divided. Most of what a fold carried from key to key is now settled first, added up, or done last.
Three small things are left. Each share goes by a guess at those, and is folded again if it relied on a wrong one.

## The problem
A fold was one pass in key order, and six things in it depended on the keys before.

| Serial state | What we did |
|---|---|
| verdicts | They were a first phase already. Each share is given them |
| writers, numbered as they were met | All of the cut's are listed first. That adds 8 bytes to a manifest for a writer that has no entry |
| phrases, learnt from the first mebibyte that was written | They are learnt last, from the finished snapshot, which [forgetting them](130-what-has-gone.md) needed anyway. An import still learns as it goes |
| blocks and ranges, which end by running totals | The join copies records from each seam until its boundaries fall in with the share's own, and shares the rest unread. Ranges are made last |
| paths, numbered as they were met | carried |
| the stamp on the key after a deleted one | carried |
| the first 4,096 epitaphs of each age | carried |

## The options
An earlier spike ended a block at each share's edge, always stamped a share's first key, learnt no phrases, and was to give each share a part of the epitaphs' quota. That is simpler, but the hash then depends on the cuts.
The cuts would have to be in the ballot, a share whose folder died could not be divided again, and a node that folded alone would have to imitate them.

For what is carried, we weighed removing it:

| Option | Why not |
|---|---|
| List a new path only for the next epoch | A cell needs a listed path. In the first hour of a new counter, every increment would write its document's record again |
| Take a path's position from its hash | Two new paths may collide, and then order decides after all |
| Let the join stamp the key after a gap | That writes a record, which may list a path. So it is serial again |
| Keep epitaphs by a threshold on the key's hash | The threshold must come from the epoch before, so the first hour of a burst has no bound |

So the rules stayed as they were, and the carry is guessed, as in a carry-select adder. `Folding.Misguessed` works out each share's true carry from those before it, and whether the share's result could depend on the difference.
The first share that it names is given the right one, so there are at most as many rounds as shares.

## Results
`TestAFoldGivesOneHashHoweverItIsCut` folds 480 random epochs whole on one disk and in up to 80 shares on another, half of them from format 8. Its histories are made to be awkward: deletes everywhere, and new paths until the list is full.
All had one hash. 132 took one round, 346 took two, and 2 took more. A fold in one share is the ordinary fold, so there is one implementation.

We have not timed shares, since nothing uses them yet.

## What is left
- A second round is needed in an epoch that lists a new path, where the key before a cut is dropped, and by later shares once the epitaphs' quota is full. A swarm with many expiries will always meet the last.
  Whoever shares the work out can guess better than zero, from the epoch before; and a wrong guess at a gap need cost only the share's first key, if that is made a share of its own.
- The join reads a block or two at each seam, and the phrases' samples. A node that joins shares from others must fetch those.
