# 391. A partial leaf's pledges

**Status:** built.

**Summary:** A write that a depot has made for a partial leaf is noted on the leaf's disk before it is acknowledged. The leaf takes no update from an upstream that lacks one, and has no condition judged there.

## The problem

Such a write is the depot's own change, and the leaf has only some of its rows. After a partition, a new upstream had the leaf drop it in 20 s. The leaf then answered 404 as fresh, and granted the key again.

## Options

| Option | Why not, or why |
|---|---|
| Keep the rows, and go on taking updates | The upstream judges claims, and has not seen this one. It would grant the key again, and tell the leaf that both stand |
| Never drop anything that an upstream lacks | Every upstream that dies under load has sent its leaves something that no other depot has. They would all stop until it was back |
| Name the writes in the leaf's position | An upstream of protocol 10 could not read it |
| Ask the upstream by the protocol of copies, and want no update until it has answered | Chosen. It works with any upstream |

## How the wait ends

The leaf goes on trying its other upstreams. A pledge ends when the leaf's epoch has the change, or when each depot that had it has been removed, or says that it lacks it, or the swarm is refounded. After a minute an alarm names those depots.
An upstream of protocol 10 passes on neither removals nor that question, so there only the change's arrival or an upgrade ends it.

## What it costs

These are counted, not timed. Nothing on a depot's write, merge or rejoin path changes.

- One small file is saved at the leaf for each group of forwarded writes: two syncs.
- A conditional write waits a round trip if it follows a plain write to the same key at once.
- The first update on a new link comes one round trip later, if there is a pledge.
- A ship that has left a cut-off port with a booking made there gets no updates until that port is back. Before, it got them, and denied the booking.
