# Giving up on evidence, not on time

**Status:** replaced by [entry 65](65-the-merge.md), which removed the gate, and with it the need ever to give up.

**Summary:** the gate held a change back for 20 s while its cause was missing, and then showed it anyway. That could quarantine a write that had raced nothing. No length of wait is right, so we stopped going by time alone:
a node gave up only if some neighbour was already showing the change without its cause, which proves that the cause was lost to damage.

**Background.** The *gate* ([entry 21](21-holding-back.md)) stood between receiving a change and showing it. A change's *needs* are the changes that it builds on, such as the creation (*birth*) of its document.
A node *offers* a change by reporting to its neighbours that it has it. A *span* is a few consecutive changes of one writer, and a *dormant* one has waited past its 20 s.

2027-01-04

**The problem.** [The gate](21-holding-back.md) held a change for 20 s with no sign of what it builds on, and then showed it anyway. One outside round in about 500
([seed 588078622](34-a-third-outside-check.md#on-the-last-fixes)) caught the cost: a depot was connected for a second, passed on an edit but not its birth, and was cut off for 25 s. The edit was listed in quarantine, though it had raced nothing.
We had tuned that wait three times. No length is right, since a depot that is away cannot be told from one that is destroyed.

**Options.** Only the last was built.

| | |
|---|---|
| Wait longer | Depots are away for hours |
| Offer what a depot wrote after a restart only once the neighbour has what it wrote before | This had been our plan. It does nothing when the birth is another depot's, which the new test shows to fail just as well |
| Send a change only once the neighbour reports its needs | Adds a report's delay at each hop, and two runs that need each other would never be sent |
| Drop what waits when the link that offered its need goes | The next hop never saw that offer, and hands the change back |
| **Give up only if a neighbour shows the change** | Chosen |

**Why it works.** We had asked "is the need lost?", which nobody can answer. The question that matters is "does anyone show this change without it?", because that is the only reason to give up: replicas must converge.
A sound node shows a change only with its needs, and then offers both. So a neighbour that shows one and does not offer the other is proof of damage. Without such a neighbour, everyone merely holds the change in a gate,
all show the same, and it may lie there until its depot returns. That is no worse than if the link had broken a second sooner.

**What it costs.** A node's reports must say how many of a writer's changes it is holding back. That takes a spare bit, and a number only when the bit is set. A destroyed depot's half-delivered writes are never shown, where they used to turn up as orphans.
They were on no other disk, so they no longer count as shared either; before, a neighbour's memory was enough for that. A crowded gate still gives up on time alone, as it has no room to let anything lie.

**What a review found** the same day, each with a test that failed. All come of spans now lying for hours, where they used to go in 20 s.

- *The evidence could come before the offer.* A node announces a new writer at once, but the rest of its clock only every two seconds or so. So a neighbour that had just received the need could be seen to show
  the change and not to offer the need. Now only a whole report of its clock counts as evidence.
- *Dormant spans outlast the recent changes that a node keeps in memory,* and each was then served by a scan of its own. With 10,000 of them, a restarted neighbour was still catching up after a minute. They are now served together.
- *Memory.* A small span kept the whole batch that it came in: 28 MB were held for 0.56 MB counted. And whatever was cleared only when the gate was empty was never cleared.

A node that starts while anything lies dormant is still stale for the 20 s.

**Checked.** `TestNoDepotGivesUpOnABirthThatIsOnlyOutOfReach` plays both cases through the relay, and both fail with the old rule.
