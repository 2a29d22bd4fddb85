# A partial leaf knows few writers

2027-01-10

**Status:** in use in format 11.

**Summary:** a partial leaf is told of a writer with the first part that names it, and of its past cuts only if a counter does. So it costs the same among 10,000 writers as among ten.

## The problem

A leaf was sent every writer's place, past cuts and introduction, and named every busy one in its position. A ship whose keys had not changed took 564 s to return on 150 kbit/s. On 64 kbit/s it never relinked, since it hung up before its position had left.

## The design

| Question | Answer | Why not otherwise |
|---|---|---|
| Which writers does an entry name? | Its own, its incarnation's, its context's, and any eight bytes of its detail that are a writer's | A parser for each kind of detail would go wrong, in silence, when a kind gained one |
| Whose past cuts? | Those that counters and retries name, and the leaf's present ones | The roster names every depot. The cuts of 130 for 14 days would be 87 kB |
| How does the upstream know what the leaf has? | It sends each named writer's place at every epoch, and a name with each new entry. The position lists only courses | A list of all known writers would grow with the leaf's age |
| Does the leaf forget? | No | Its own unsent writes may name a writer that no key does any more. And all else assumes that a cut never shrinks |
| What of `Tideline-After`, pledges and homes? | A look for a change that fails makes the leaf expect it. The next position asks | To list those callers would miss the next one |
| When? | From format 11 on | An upstream or a leaf may still go back to 0.4.0 before that |

A position of over 4 kB also waits, for up to 10 s of a new link, until the upstream has spoken and has the leaf's writes. That serves leaves with every key too.

An update with nothing in it no longer ends, since each end cost the leaf a want. The pulse that was due comes a little early, and says that the leaf is level.

## Figures

These are single runs among 10,000 writers, for a leaf whose own keys had not changed.

| | Before | After |
|---|--:|--:|
| The first fetch, from a swarm a year old | 182 MB | 107 kB |
| A return on 150 kbit/s | 564 s, after 14 days | 5.9 s and 5 kB, after 40 |
| The leaf's peak memory | 1,111 MiB | 40 MiB |
| A write ashore after a relink on 64 kbit/s | never | 7.2 s |

`TestOtherKeysCostAPartialLeafNothing` holds an idle month to 100 MB, by multiplying up a simulated hour. It was 175 MB with the empty ends.

## How it was checked

`TestALeafThatKnowsFewWritersAnswersAndWritesAsItsUpstreamDoes` restarts depots all the time, and races increments, sets, deletes, deadlines and retries. After each update it compares every answer with the upstream's, and also what a set or a delete would write.
In 83 histories that was 2,047 comparisons, with no difference. It fails within seconds if no courses are sent, or if details are not searched.

Our first version compared writes on each node's own entries. Those differ, harmlessly, since a depot prunes dead rows.

## What is weaker

- **A fork** is found as before while the upstream's manifest lists the leaf's epoch number, which is for 256 epochs. After that, only if the upstream lacks a change of a writer that it tells of.
- **`carry-over` from a forked leaf** cannot tell when a sum last grew, and takes every one to be in doubt.
- A leaf whose keys every site writes still pays 11 bytes an epoch for each of those writers.
