# A thousand nodes, and the other cases at full size

2027-01-08

**Status:** the questions are set.

**Summary:** one machine holds 60 depots of the real size, so only many machines can say how 1,000 return, or whether the cures for shared keys hold on 600.

## The questions

1. The design has never run beyond 600 nodes. With 1,000 and a third returning, is the last done in 30 s, and what grows faster than the number of nodes? At a core each, that takes 200 eight-core machines.
2. Do `scatter` and `contend` converge on 600 nodes, now that [what stopped them](184-six-hundred-nodes-again.md#shared-keys-two-runs-that-we-stopped) has been mended? That takes 120.
3. On the same 120: does `freight` keep its time with a new seed, and what does it take with writes stopped, and on half a core?
4. If those leave enough to spend: `geo` links, and hubs.
