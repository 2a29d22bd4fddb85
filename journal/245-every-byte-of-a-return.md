# Every byte of a return

2027-01-08

**Status:** in use. The benchmark's report now has this table.

**Summary:** the uplinks were full for 33 s on 600 nodes, and we could name only half of their bytes. Almost none came twice. A third were runs, a fifth live changes and a fifth differences.
All three are now smaller, and 60 real depots take 21.7 s, where they took 34.6.

## The account

Nodes count what they send by its kind, and the benchmark reads that at the heal and once all have converged. These are kB that a node sent, as the mean of all. Each column is one run, with a clean audit.

    tideline-lab bench rejoin --seed 11 --scale 0.1 --depots 60 --age 2 --margin 8s --moment 0.5 --share-packs

| | 60 depots, before | With [streams](246-a-stream-that-remembers.md) | With all below | 600, without the smaller runs |
|---|--:|--:|--:|--:|
| differences | 1,126 | 1,122 | 570 | 6,049 |
| runs | 1,798 | 1,736 | 1,436 | 16,671 |
| live changes | 937 | 378 | 285 | 3,329 |
| changes that follow a run | 266 | 109 | 78 | 804 |
| clocks, offers and requests | 124 | 111 | 104 | 566 |
| lists of superseded values, and searches for routes | 297 | 255 | 169 | 525 |
| gossip and proofs | 113 | 100 | 102 | 252 |
| sent again by TCP | 204 | 85 | 59 | 479 |
| headers and acknowledgements | 954 | 777 | 648 | 2,605 |
| **all, by the link's count** | 5,692 | 4,645 | 3,435 | 31,222 |
| of which came twice | 52 | 11 | 7 | 46 |
| **seconds: median, last** | 29.0, 34.6 | 26.8, 29.1 | 18.8, 21.7 | 20.4, 23.2 |

The rows come to a little more than the link's count, which we put down to the packets that it drops. Sixty depots have a tenth of the links' speed and as many neighbours, so small packets weigh more there.
The last two columns also have [entry 247](247-no-idle-links.md), and the same day's work on differences and on the benchmark's races. So only the first step is one change's own gain.

With writes stopped, 60 depots took 17.4 s at `07a38bf1`, with a clean audit. An earlier try had not ended after eight minutes, on a machine whose hypervisor withheld over half of its work, and left no report.

**We had guessed wrong.** Entry 201 suspected repeats, acknowledgements and resends. Repeats are a hundredth, and resends fell by themselves once live changes left room.

## Inside a backlog

One depot's three hours were 66 kB among twelve writers.

| | kB |
|---|--:|
| the text of about 55 new documents | 19.0 |
| their other parts, and deletes | 2.5 |
| 12,400 edits' values | 15.0 |
| their change numbers and times | 14.1 |
| the rivals that they name | 5.7 |
| their keys' places, and which fields they set | 7.3 |
| the codes | 2.6 |

- **New documents now go by [the epoch's phrases](72-phrases-on-disk.md),** which every receiver has. Zstandard's best level saved only 0.9 kB. Bzip2 saved 3.7, but we reckoned that it would cost each receiver more time than it saved the link.
- **A rival's change number is given once for the run.** A depot that is cut off names each writer at the same number in every row. Among 600 writers, a rival fell from 3.9 bytes to 1.8.
- **A time that the run's pace predicts takes no bits,** where it took one.

We did not time these three apart. Together with the fewer races they are the sixth by which runs shrank above. Values and change numbers are close to their entropy.

## `churn` after an even split

Runs were three fifths of its bytes, and half of those were documents that had been created and deleted again. [They cannot safely be left out](bugs/deleted-documents-travel-though-nothing-changed.md).
But nearly all of such a document's three bytes were its two change numbers. A queue's follow one another, or one of the last few if it has several workers, so runs of version 9 say that. A made-up queue's finished jobs fell from 2.6 bytes each to 0.1.
The benchmark's queue is as regular as that one. One with random arrivals would gain less, and one with random keys almost nothing.

    tideline-lab bench rejoin --workload churn --outage split --seed 8101 --age 2 --margin 4s --moment 0.5

| Six nodes on four cores, one run each; the floor is 8.3 s | Runs sent, kB | Seconds |
|---|--:|--:|
| an earlier day's run | | 41 |
| with streams, and shares by what each neighbour lacks | 3,140 | 36.5 |
| and version 9 | 2,090 | 24.5 |

A quarter of what is left is live changes, which the floor leaves out. The links are idle for the first three seconds, while the halves meet and scan.

## Not done

- A live change that creates a document is compressed with its batch alone. The epoch's phrases would halve that.
- While differences go out, the uplinks of those that stayed are 90% full, since the pacer allows for acknowledgements that they are not sending. We reckon that a fifth of a second.
- The first form of the account started a census on every node at the heal, which took 1.7 s of a core in the run on 600.
