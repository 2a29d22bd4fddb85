# 266. A `ttl` keeps its length when clocks are set

**Status:** in use.

**Summary:** three bugs had one cause: a deadline is a time of day, and the time of day leaps. A depot now moves every deadline that it has set since its boot with every leap, both ways, unless the leap was its own pause. That was already the rule for a lone depot.

## The problem

A deadline stayed where it was when [a slow majority was mended](bugs/slow-majority-shortens-a-ttl.md), and when [a fast clock was](bugs/fast-clocks-deadline-is-never-brought-forward.md). And [two depots that were 5 s apart](bugs/small-clock-error-shortens-a-ttl.md) could not agree, since whichever gave way would have spoilt its own deadlines.

## What the rule needs

| Question | Answer | What lost |
|---|---|---|
| Was a leap ahead a pause of this machine? | A heartbeat has its sender's steady clock. If that has gained on this node's, it was. A node remembers each neighbour's run, so this works after an outage too | A link that outlives the leap: a paused machine's old links linger for seconds, and a depot that was away has none |
| And if no neighbour knew it before? | Only unsure deadlines move. The leap back that undoes it moves none | Following every leap revived expired holds after a pause |
| Who gives way in a tie? | The later half | If the earlier did, holds would be absent until their postponements came |
| What if the slow half knows that it is slow? | The heartbeat says how far its sender corrects its clock | Sending the corrected time in its place: two corrected depots would hold the third to a wrong time for ever |
| What if the fast clock was the only right one? | The Expiry says how far it is before its machine's own deadline, as a negative `putOff`. No epoch takes it until then, or for a day | A second doubt in the epoch: one fast clock would hold back everybody's documents, and it may not be among the nine that are sampled |

The last applies in format 9, as does bringing a deadline forward past where its write put it.

## What went wrong on the way

- A node went by its own clock for up to a second after a small step, until it next looked at its neighbours'. That would have been two leaps. It now keeps the time until they have judged the step.
- Of four depots, two were set back one after the other. The first was outvoted and corrected, so the second was in a tie that nobody else saw. It now joins the first.
- A depot that booted 20 s slow heard one neighbour before two, and so counted as checked when it was corrected. A leap within 30 s of first hearing anybody needs no witness.
- At first sure deadlines followed every leap back. In histories with wrong clocks, two slow depots then dragged a right one's deadlines back by months. Those now wait until the machine's own clock has been set back too, or a neighbour's was seen to be. Otherwise the others have probably rebooted slow and will be mended, and until then the hold lasts too long, with an alarm.
- At first a deadline from `EXPIREAT` was brought forward like any other. At a depot that was an hour fast, a document then went an hour before the time that its client had named, which 450e2491 never did. Its Expiry now has a flag, and keeps the old promise.

## What it costs

Nothing while clocks only run. A leap costs each depot one pass over the deadlines, and one write for each of its own that is live. That was not timed with 600 depots.
After a leap back, what other depots wrote to such a document meanwhile is quarantined when it expires, where it would have lapsed.
While one depot's clock is over 30 s fast, which has an alarm, its expired documents stay in the data for as long again, up to a day. A plain write in their place is not final until then.

## What is left

[Clocks that leap together](bugs/clocks-that-leap-together-look-like-a-pause.md), and [errors below a round trip](bugs/clock-error-below-a-round-trip-shortens-a-ttl.md). Two halves that are over 30 s apart each keep their own time, with an alarm. A zone's `ttl` goes by its home's clock, and is not moved.
Where the system cannot tell a sleep from a leap, a leap ahead with no neighbour to ask is still taken for a sleep.

## The tests

`leaps_test.go` in `internal/replica` sets the clocks of two to four depots in 84 ways, and requires that a hold ends within a second of its time at each. `witness_test.go` has the pauses, which the simulator cannot play.
Three tests asked for the promise that has been given up. One now asks for it in format 8, and two ask for the exact new deadline.
The simulator tells its model of a deadline that is brought forward, since the check of superseded values took what had lapsed by one for lost. The check of lapsed values is unchanged.
