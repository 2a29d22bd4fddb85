# A majority of the voters says that it is offline, because depots that have only just joined are gone

**Status:** open

**Rank:** 3, broken promise

**Exposed:** It takes a small swarm that loses some voters, and in the same epoch depots that have joined since the last. The rest serve, marked stale, until those return or are removed; nothing is lost.

## How it showed

In history 8946, two voters of five were destroyed, and two newcomers, whose removal never took effect. The three voters that were left held the same changes, and stayed `offline`.

## The cause

A node is fresh only with a majority both of its epoch's voters and of the next one's. That errs on the safe side, since an epoch that it has not heard of may have seated the newcomers. But it goes on counting those that will never come back.

## The fix

None has been tried. A majority of the present voters that has just promised a ballot knows that there is no such epoch, and could count as proof.

## What it cost

Nothing so far.

## The test

The reproduction is `lab/bugs/testdata/lost-newcomers-keep-a-majority-stale`.
