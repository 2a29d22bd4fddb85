# A damaged depot gave up a write that then reached another depot, and the replicas differed

**Status:** fixed

**Rank:** 2, lost data

**Exposed:** It took damage to both copies of a write while that write lay in the buffers of a stalled link.

## How it showed
A member answered that it lacked the write, and then received it. The damaged depot filled the hole on the old answer, and the digests differed with equal clocks.

## The cause
An answer said what a member held at that moment, while more could still arrive.

## The fix
A member now closes every link that it has to the damaged depot, and waits for them to end, before it first answers in a round. After that the lost changes can come only from another member that holds them, whose own answer is then higher and stops the filling.
Refusing the late changes was the other option, but it needs a durable promise at every member, and a way to lift it. A node that is not on the roster, or a backup, can still bring such a write: see [the open bug](restoring-a-lost-write-splits-the-replicas.md).

A review found that the reproduction had come to hold without the fix, because a hole behind an unreadable sector now stays open for longer. It zeroes the files instead, and fails again without the fix.

## What it cost
The damaged depot's links are each dropped once, and are dialled again.

## The test
`TestAWriteOnAStalledLinkCannotArriveAfterItIsGivenUp`, in `lab/sim`.
