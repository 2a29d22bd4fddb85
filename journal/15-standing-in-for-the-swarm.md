# Standing in for 599 depots

**Status:** replaced by [entry 62](62-one-rig.md). The stand-ins are at `d43f095`, and what they measured is in [entry 59](59-first-results-one-depot.md).

**Summary:** to measure one node at full size on one machine, we surrounded it with seven light programs that played the other 599 depots' changes. Most of this entry is about ways in which that rig misled us.

2027-01-04

**The problem.** The bars for one depot (a quarter of a core, 1.5 GiB, a fold in 10 s) mean something only with 3 million documents and 599 other
writers. Each package had been timed alone. Nothing had timed them together, on one core, with clients waiting.

**Options.** These were weighed; the last was built.

| | |
|---|---|
| 600 real nodes | 1.2 TB of disk and 600 cores. Right for the storm, and useless for profiling one change after another |
| Feed a store directly | Leaves out TLS, decoding, choosing sources and relaying, which proved to be over 40% of the steady load |
| One neighbour that has everything | The node would never relay, and would trade clocks on one link, not eight |
| **One real replica, and seven neighbours that only relay** | Chosen. Each stream is withheld from one neighbour, so the node must send every change once |

The changes are made by package `merge`, from a small model of each document, and a depot sees another's write 400 ms late, so there are real marks and
conflicts. The same model says what the node must hold at the end.

An hour is 108 million changes, which would take the node six minutes at its best. So history is *skimmed*: only the last write to each slot in each
ten minutes is made, with the number and time that it would have had. Sending the net effect through the API instead would have given each batch one
change number and one time, and made the snapshots' differences look smaller than they are.

**What went wrong.** All of this was on a machine that other programs were using, with a load average between 20 and 270.

- *The node sent up to 138% of what it received.* The hub was fed last. Once it had been behind the node it followed it, and following is sticky. Now no
  neighbour runs until all have been fed, and the figure is 98 to 99%. It is printed with every result.
- *The first "highest rate" was the benchmark's own:* 179,000 a second, with the node 60% busy. Making the next second's changes while the last are spread
  gave 264,000 to 317,000. The node is still only 81 to 87% busy, so its CPU is printed beside the rate.
- *Reads seemed to wait 340 to 500 ms* while writes waited 50 to 110. A trace of the node through the 500 ms run had nothing longer than 82 ms. The clients
  shared a process with the stand-in's gigabytes of heap, and we suspect its collector. They now have a process of their own, and on `freight` no read
  has looked like that since.
- *Other programs took up to 61% of the node's core,* and raising our priority did nothing. The share is now printed, so that such a run can be known for
  what it is. It does not show contention for caches and the disk: with the core to itself, one binary took 8,900 writes a second and, half a minute
  later, 14,200.
- *Comparing two builds one after the other showed nothing* (5.1 to 6.4 s against 4.9 to 6.3 s). Running both at once on the same core, so that they
  suffer alike, showed the same 9 to 10% four times out of four.
