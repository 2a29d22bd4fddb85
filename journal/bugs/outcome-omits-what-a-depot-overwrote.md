# `outcome NAME overwrote` leaves out objects that the depot's values beat, and `kept` leaves out its counters

**Status:** fixed

**Rank:** 1, wrong answer

**Exposed:** It takes an ordinary fault. `outcome overwrote` leaves out objects that the depot's plain values beat, and `kept` leaves out every field that was incremented.

**Found by:** a model testing the operator's tools on real nodes, at f4a07a2b. The kind and rank are model-labelled.

## How it showed

Promise: Q12, `overwrote` lists "other depots' values that lost to its writes", and `kept` "that depot's values that show now"
  (docs/api.md#what-became-of-a-depots-writes).
What a user does: during depot1's outage, depot0 sets dock/1 to {"pilot": {"name": "Ada"}}. Later depot1 sets {"pilot": "none"}, sets {"moves": 40} and
  increments that. After the outage the operator runs `tideline outcome depot1`, by docs/runbooks/quarantine.md#after-a-depot-returns.
Expected: "kept 2 values, lost 0, and overwrote 1".
Got: "kept 1 values, lost 0, and overwrote 0", though `outcome depot0 lost` has the pilot.

## The cause

internal/crdt/merge_read.go. State.conflict names a winner only if that is at the very same path, and internal/storage/view/outcome.go,
  View.Outcome, selects by that. State.Showing skips any field that has been incremented, even if one depot wrote all of it.
Shown in 4 runs of 4. With --control depot0 writes a plain value, nothing is incremented, and both lists are whole.

## The fix

The winner of a conflict is whatever shows at its path or above it. `kept` is drawn from the same authors as a scan gives, so it has counters and empty objects.

## The test

`TestOutcomeListsBeatenObjectsAndCounters` in `internal/cli`.
`lab/bugs/testdata/outcome-omits-what-a-depot-overwrote` stages it on real nodes.
