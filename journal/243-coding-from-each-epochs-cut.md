# Coding changes from each epoch's cut

**Status:** built, in format 9.

**Summary:** on 600 nodes a fetch is held to 4.3 MB a second by the uplinks, so each megabyte of a difference is a quarter of a second. The manifest has the past cuts in any case, and coding from those saves 2 to 7%.

## What changed

- A sequence number was coded from the last one's lag. The difference of two random numbers needs more bits than either, so it now counts back from the cut of its own epoch.
  That alone would cost a program that edits keys in order about 15 bits a field. So both ends keep a score, and use the old guess while it is two bits better.
- A sum's time was coded from the last sum's, which might be hours away. It now counts back from the latest of its own epoch.
- A writer that is new to a range borrowed the favourite's pace. Among 600 equals the favourite has no more samples than any, so it now borrows from a pool.

We measured the three only together.

| MB at full size | Before | After |
|---|--:|--:|
| the rig's `freight`, three hours | 21.7 | 20.7 |
| the rig's `scatter`, three hours | 66.7 | 61.9 |
| the same, one hour | 44.3 | 41.3 |
| `freight` on 24 real nodes | 19.5 | 19.1 |
| a homecoming of `scatter` on 24 real nodes | 48.9 | 47.7 |

Real nodes gain less in the benchmark, since it plays a hundred writes to a change.

## What we did not build

- **Better phrases.** New documents are 6.7 MB of `freight`'s difference. Joining phrases only at the bounds of words, and learning in three rounds, took them from 21.1% of their size to 19.2%. English went from 28.2 to 26.7, and Go from 32.2 to 30.9.
  That is 0.6 MB, for a second way of learning that every later release would have to repeat exactly.
- **Each writer's pace in the manifest.** A change's time takes 9 to 11 bits on `scatter`, since a range has only a few samples of each writer. Some dozens for each, sent once, might halve that. A fold would have to gather them.
