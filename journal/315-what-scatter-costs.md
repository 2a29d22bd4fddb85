# What `scatter` costs a node

**Status:** two changes are in use. A difference of 64 MB has not been shown on real nodes.

**Summary:** on 600 nodes, the processor did not limit a returner's fetch. Clients' requests took two fifths of a stayer's core, and a busy document is now about a quarter cheaper to read.
A value's time takes 3 to 4 bits less where writers' paces differ. The fold and the rebuild are no faster.

## The problem

We supposed that applying [the difference of 71 MB](184-six-hundred-nodes-again.md#shared-keys-two-runs-that-we-stopped) was what took 35 s. But a profiled returner spent 5.5 s on it in 40, and its core was half idle.
A stayer's core was 94% full. Of 20 s, making differences took 1.8, and its own clients 8.4: 3.5 to find busy keys in hundreds of kept runs, 1.7 to resolve them, and 0.9 to list their conflicts.

## Reading a busy document

Listing a field's conflicts took time in the square of their number. Each value also searched the whole document twice for its writer's tombstones.
These are processor seconds for 1,000 reads of the rig's store at 0.05, in turn, on a busy machine.

| | Six runs | Median |
|---|---|--:|
| Before | 3.10, 2.57, 1.84, 2.22, 2.12, 1.88 | 2.17 |
| **Now** | 1.85, 1.38, 1.92, 1.58, 1.69, 1.56 | 1.63 |
| Also 8 keys to a group of a run, in place of 16 (`inplace.groupKeys`) | 1.38, 1.41, 1.40, 1.10, 1.81, 1.77 | 1.40 |

The last made runs 1.2% larger and doubles their index, which `freight` would pay for nothing. It was not kept.
We also took a search out of the fold's short cut. Its gain did not show: 3.4 to 4.6 s before, and 3.8 to 4.2 after.

## The bytes

This is the rig at 0.05, six hours old and healed 59 minutes into an epoch, multiplied up. That moment is harsher than the usual half hour.

| Part | MB |
|---|--:|
| cells: sequence numbers | 16 |
| cells: writers | 12 |
| cells: values' times | 9 |
| cells: sums' times | 9 |
| cells: values, amounts, stamps and the rest | 20 |
| records, of which new documents' text is 8 | 15 |
| all | 81 |

A writer takes 9.3 bits, where one of 400 needs 8.6. A sequence number takes 13.4, where one of 9,000 needs 13.1. At full size there are twenty times as many numbers, **so multiplying up understates a difference by about 5 MB.**

| Option | Result |
|---|---|
| Round a sum's time | It would save up to 9 MB. But that time decides between a counter and a late object or value, so a fold would change answers |
| Each writer's pace in the manifest | About 3 bits a value, by estimate. Shards would have to gather it, and every manifest would grow. Not built |
| Guess a time only within its epoch | The rig's difference grew from 80.5 MB to 88.1, and to 82.5 with older rivals left out of an epoch's span and a first form of the choice. Its writers all keep one exact pace |
| **Keep both guesses, and use the one that has done better of late** | Chosen. The rig's bytes are as before. Making its difference takes a tenth longer, and applying it no longer |

`TestManyWritersTimesAreGuessedFromOneAnothers` has 400 writers who write at random moments. The gain has not been measured on real nodes, since it needs hundreds of writers.

| Bits for a change and its time | Before | Now |
|---|--:|--:|
| one pace | 37.7 | 37.5 |
| many paces | 41.1 | 37.8 |
| bursts | 34.5 | 30.1 |

Eighteen saturated real nodes gave 80 MB, multiplied up, and their snapshot had two open totals for each document. At that scale nobody closes early. We suppose that open totals are also why 600 nodes gave 71 MB and the rig 62, and did not prove it.
