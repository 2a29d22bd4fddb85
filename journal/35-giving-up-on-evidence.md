# Giving up on evidence, not on time

2027-01-04

**The problem.** [The gate](21-holding-back.md) held a change for 20 s with no sign of what it builds on, and then showed it anyway. One outside round in about 500
([seed 588078622](34-a-third-outside-check.md#on-the-last-fixes)) caught the cost: a depot was connected for a second, passed on an edit but not its birth, and was cut off for 25 s. The edit was listed in quarantine, though it had raced nothing.
We had tuned that wait three times. No length is right, since a depot that is away cannot be told from one that is destroyed.

**Options.** Only the last was built.

| | |
|---|---|
| Wait longer | Depots are away for hours |
| Offer a node's later writers only once the neighbour has the earlier | Our plan until today. It does nothing when the birth is another depot's, which the new test shows to fail just as well |
| Send a change only once the neighbour reports its needs | Adds a report's delay at each hop, and two runs that need each other would never be sent |
| Drop what waits when the link that offered its need goes | The next hop never saw that offer, and hands the change back |
| **Give up only if a neighbour shows the change** | Chosen |

**Why it works.** We had asked "is the need lost?", which nobody can answer. The question that matters is "does anyone show this change without it?", because that is the only reason to give up: replicas must converge.
A sound node shows a change only with its needs, and then offers both. So a neighbour that shows one and does not offer the other is proof of damage. Without such a neighbour, everyone merely holds the change in a gate,
all show the same, and it may lie there until its depot returns. That is no worse than if the link had broken a second sooner.

**What it costs.** A report says how much of a stream its sender withholds: a spare bit, and a number only when that is set. A destroyed depot's half-delivered writes are never shown, where they used to turn up as orphans.
They were on no other disk, so they no longer count as shared either; before, a neighbour's memory was enough for that. A crowded gate still gives up on time alone, as it has no room to let anything lie.

**What a review found** the same day, each with a test that failed. All come of spans now lying for hours, where they used to go in 20 s.

- *The evidence could come before the offer.* A stream is announced at once, but the rest of a clock only every two seconds or so. A neighbour that had just come by the need could thus be known to show
  the change and not to offer the need, and a dormant span's patience is long spent. Only a whole clock counts now.
- *Dormant spans outlive the tail,* and were then served one to a scan. With 10,000 of them a restarted neighbour was still catching up after a minute. They are now served joined.
- *Memory.* A small span kept the whole batch that it came in: 28 MB were held for 0.56 MB counted. And whatever was cleared only when the gate was empty was never cleared.

A node that starts while anything lies dormant is still stale for the 20 s.

**Checked.** `TestNoDepotGivesUpOnABirthThatIsOnlyOutOfReach` plays both cases through the relay, and both fail with the old rule.
