# A newcomer that has already gone silent gets a seat, so that one more lost voter stops compaction

**Status:** fixed

**Rank:** 3, crash or hang

**Exposed:** A small swarm that loses a depot for good between its joining and the next epoch, and later loses a voter before it has removed the first. It may have to be refounded; nothing is lost. Remove a lost depot at once.

**Found by:** [a review](../181-a-review-of-changed-checks.md) of [the limit for lost newcomers](newcomer-lost-before-its-seat-stops-compaction.md).

## How it showed

Three voters had a newcomer, which was destroyed. The ballot that opened 40 s later gave it a seat. One voter was then lost, and the other two were two of four.

## The cause

The limit is a newcomer that is lost after its last message before the commit. This one had been silent for far longer than it takes to notice, so the proposer could tell.

## The fix

A proposer leaves out the newcomers that are out of touch. They get their votes from the first epoch after they return.
One of which it has never had word is seated only while gossip has yet to have time to bring any, since in a large swarm a listing outruns that.

## The test

`TestANewcomerThatHasBeenSilentGetsNoSeat` and `TestAProposerThatHasRestartedSeatsNoSilentNewcomerEither`, in `internal/replica`.
