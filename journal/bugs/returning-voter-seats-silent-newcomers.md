# A voter that returns from an outage seats newcomers that have long been silent, if the other voters have restarted since

**Status:** fixed

**Rank:** 2, crash or hang

**Exposed:** It takes a rare combination.

**Found by:** a model testing the fixes to stalls on real nodes. The kind and rank are model-labelled.

## How it showed

While one voter of three was cut off, two newcomers joined and were switched off. The other two voters restarted, and the first returned and made an epoch. That had five voters, so one more loss ended the quorum.

## The cause

[A listing counts as a sign of life](silent-newcomers-get-seats-after-a-power-cut.md) once the node has been current. That outlasted an outage.

## The fix

It ends whenever the node is stale and has fallen behind its neighbours, or has none.

## What it cost

Nothing more.

## The test

`TestAProposerThatHasBeenAwaySeatsNoSilentNewcomerEither`, in `internal/replica`. `lab/bugs/testdata/returning-voter-seats-silent-newcomers` stages it on real nodes.
