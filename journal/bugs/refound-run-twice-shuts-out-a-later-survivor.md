# If `refound` is run twice, a survivor on the next epoch is told that the swarm has forked, and the runbook's cure goes round in a circle

**Status:** fixed

**Rank:** 3, broken promise

**Exposed:** It takes a rare combination. After refound is run twice, a survivor one epoch later gets a fork alarm, and following the runbook and each refusal (refound there instead) goes round in a circle for ever.

**Found by:** a model testing the operator's tools on real nodes, at f4a07a2b. The kind and rank are model-labelled.

## How it showed

Promise: BK10, a depot on a later epoch "refuses to start", and "if the new swarm has not compacted yet, refound again on that depot and give everyone the
  new ticket. Nothing is lost" (docs/runbooks/lost-majority.md#if-a-lost-depot-turns-up).
What a user does: runs `refound` at depot0, on epoch 2, and again since it was interrupted or its ticket was mislaid. depot1 turns up, on epoch 3. The
  operator then does what the runbook, and each refusal, says: refounds at the depot that cannot follow, and gives both that ticket. No epoch is asked for.
Expected: after the refound at depot1, both are in one swarm, with all writes.
Got: depot1 starts, and raises "The swarm has forked". After a refound there, depot0 refuses to start: "Run `tideline refound` here instead". After
  that, depot1 is forked again, and so on. Four rounds change nothing.

## The cause

internal/storage/store/refound.go, Store.Refound, adds one to the epoch's number at each run, though nothing is folded. internal/replica/refound.go,
  Ticket.admits, compares only numbers, while epochs.go, vet, compares cuts. So depot0 stays ahead by number, and depot1 by cut.
Shown in 4 runs of 4. With --control the first `refound` is run once, and the cure works at its first round.

## The fix

A founder that is still on its swarm's first epoch prints the same ticket again. A depot on the first epoch of another refounding, such as a founder that had been removed, had the same circle before it. Its refusal now names `refound --beyond`, which numbers the new swarm past it.

## The test

`TestRefoundingTwiceShutsNobodyOut` and `TestAFounderCanFollowAnotherFromTheSameEpoch` in `internal/daemon/node`.
`lab/bugs/testdata/refound-run-twice-shuts-out-a-later-survivor` stages it on real nodes.
