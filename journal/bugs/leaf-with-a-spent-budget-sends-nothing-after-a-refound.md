# After a refound, a leaf whose monthly budget is spent sends none of its writes, and its alarms say that they still leave and that the ticket may be wrong

**Status:** fixed

**Rank:** 3, broken promise

**Exposed:** It takes a rare combination.

**Found by:** a model testing the operator's tools on real nodes, at f4a07a2b. The kind and rank are model-labelled.

## How it showed

Takes: rare (a lost majority).
Promise: docs/leaves.md, a leaf's "own writes leave at once, whatever its epoch, pace or budget"; BK10, each survivor that follows the ticket brings all its writes.
What a user does: refounds, and gives the ticket to a ship whose budget is spent. Its writes left at once until then.
Expected: its write reaches the founder.
Got: it does not. The ship is linked to the founder, and has `ticket_unmatched` ("has met no depot of that swarm") and `budget_spent` ("Its own writes still leave").

With --control the budget is not spent.

## The cause

internal/replica/handin.go, canHand, hands nothing in until the node has crossed over, and the budget (leaf.Client.Target) holds back the fetch that would cross,
  though that epoch has its parent's content. refound.go, ticketAlarm, goes by the same target.

## The fix

A leaf that has yet to cross fetches as a joining one does, whatever its budget. That can overrun the budget by one epoch's difference.

## The test

`TestALeafThatCanAffordNothingFollowsARefoundedSwarm` in `lab/leafsim`.
`lab/bugs/testdata/leaf-with-a-spent-budget-sends-nothing-after-a-refound` stages it on real nodes.
