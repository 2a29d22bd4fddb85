# If the swarm's clocks are set back, and put right while a hold's depot is away, the others give that live hold away

**Status:** fixed

**Rank:** 3, wrong answer

**Exposed:** It took most clocks being set back, and then put right while a hold's depot was away. The hold ended early by that much, and could be granted again.

**Found by:** a model testing the fixes to clocks on real nodes. The kind and rank are model-labelled.

## How it showed

The clocks had been 21 minutes slow. A hold of 10 minutes was 90 s old, and every other depot answered 404, as fresh, and would grant a claim on it.

## The cause

The holder had brought its deadline forward with the leap back. The others gave no [grace](../450-a-grace-for-time-in-doubt.md) for a leap ahead that undid one, as if the deadline still went by the first clock.

## The fix

A leap ahead counts in full for a deadline that has followed the clocks back. The leap records how far back they had gone, and the deadline says how far it has been moved. So one that its depot has put off again gains nothing twice. Other deadlines are judged as before.
A node that notes nothing itself, having just restarted or being unsure of the time at that moment, takes the leap from its neighbours.

These failed on the way:

- Taking a neighbour's leap before the node had made it counted it twice.
- Taking only one such leap missed the second half of a correction in two steps.
- Noting the leap back for all deadlines made holds last too long when only half of it was undone.

The sum goes over all leaps back since the machine booted. So a hold that was taken after one of those still gets too little, which is [a bug of its own](hold-ends-early-when-a-third-depot-breaks-a-tie-with-a-slow-clock.md).

## What it cost

Each leap has two more numbers, in the file `time` and in heartbeats. Neither had leaps in a release. A node has a grace for a minute or more after such a leap, where it had none. With no grace, no read or write does more work.

## The test

`TestAHoldKeepsItsLengthWhenALeapBackIsUndone` and `TestANodeThatMissedTheUndoingOfALeapBackLearnsOfIt` in `internal/replica` fail without the fix. `lab/bugs/testdata/live-hold-is-given-away-when-a-leap-back-is-undone-while-its-depot-is-away` plays it on real nodes.
