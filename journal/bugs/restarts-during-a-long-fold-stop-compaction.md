# Voters that were restarted in turn during a long fold used up the quorum

**Status:** fixed

**Rank:** 2, crash or hang

**Exposed:** It took a fold of over 45 s, a voter away, and restarts in turn during that fold. It was never in a release.

## How it showed
Of five voters one was away, and a fold took 150 s. Three others were restarted, each once the last said that it was current. Compaction then failed with `no_quorum` for as long as the fifth stayed away.

## The cause
A restarted voter cannot become sure while a ballot is being folded. At first it said `current` all the same. A first fix had it wait, but after 45 s it gave up and said `current`, so the next was restarted while it was still unsure.

## The fix
It stays stale for as long as a fold counts as work, which is five minutes.

## What it cost
A voter that restarts during a fold, while any voter is away, is stale until that fold ends.

## The test
`TestVotersThatRestartInTurnDuringAFoldDoNotUseUpTheQuorum` in `internal/protocol/compact`, whose fold now takes two minutes.
