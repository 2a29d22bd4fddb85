# A majority of the voters says that it is offline, because depots that have only just joined are gone

**Status:** fixed

**Rank:** 3, broken promise

**Exposed:** It takes a small swarm that loses some voters, and in the same epoch depots that have joined since the last. The rest serve, marked stale, until those return or are removed; nothing is lost.

## How it showed

In history 8946, two voters of five were destroyed, and two newcomers, whose removal never took effect. The three voters that were left held the same changes, and stayed `offline`.

## The cause

A node is fresh only with a majority both of its epoch's voters and of the next one's. That errs on the safe side, since an epoch that it has not heard of may have seated the newcomers. But it goes on counting those that will never come back.

## The fix

After 30 s in that state, a voter opens a ballot for a new term. A quorum of promises from voters that have accepted nothing shows that there is no such epoch. If one has accepted an epoch, the ballot finishes that instead.
The voter then lists the absent newcomers as `joining` again, so that they are neither counted nor seated. Each corrects its own listing when it returns.

It would not have done just to stop counting them. The voters would be current, their timer would make an epoch that seated the lost depots, and that would be [the last](newcomer-lost-before-its-seat-stops-compaction.md).

A sole voter never does this. It has nobody to ask, and a founder that hears fewer than half of its swarm should say that it is stale.

Nor does a majority that is no quorum, because some of it has restarted. A tester of membership met that on real nodes, and the promises had not mentioned it.
Such a voter may have been restored from before an epoch that seated the newcomers, in which it is in a minority. The two cases look the same from inside, so it stays stale, and its alarm asks for a vouch (`TestARestartedVoterAndLostNewcomersNeedAVouch`). That is [a bug of its own](restarted-voter-and-lost-newcomers-stay-stale.md).

**There is still one successor.** The ballot is the one that any restarted voter opens, and only opened for a new reason. No quorum is counted from the roster.

## What it cost

The voters are stale for about a minute first. A newcomer that was put off gets its vote from the first epoch after it returns, and not the first after it joined.

## The test

`TestAMajorityOfTheVotersGoesOnWithoutLostNewcomers` in `internal/replica`. Beside it, two tests show that voters who may have missed an epoch, and a founder, stay stale.
