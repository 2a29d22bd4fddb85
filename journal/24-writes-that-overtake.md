# Letting a client's write overtake a long run

**Status:** in use.

**Summary:** during a rejoin a client's write could wait for a whole backlog to be applied, because both went into the overlay under one lock. Now both append at once, and a reader skips the rows of a backlog that is unfinished.
The 99.9th percentile of a write's wait fell from about 108 ms to 28.

2027-01-04

**The problem.** On a quiet machine, with each node held to one core, reads during a rejoin took about 20 ms at p99.9 and writes 108 to 158 ms. A gap between reads and
writes points at a lock, not at the processor. Local writes and peers' changes entered the overlay one at a time, and a run must show in one step. So a write waited for
a whole returning depot's backlog. We had cut remote batches into 128 KB steps and thought that enough; a run is one span, and cannot be cut.

**Options.** Only the last was built.

| | |
|---|---|
| Smaller runs | A run can end only where its sender has an exact clock, and a lone depot has one memtable for hours |
| Build each long run as a layer of its own, and link it in | A storm would add 200 layers for every read to search |
| A second memtable for local writes | Every layer's clock, and so every cut, would need two parts |
| **Let both append at once; a view tells their rows apart by its clock** | Chosen. It costs a read something only while two are under way |

The catch is the joined record that caps a long chain: it may hold rows of the unfinished run. So past the point where that run began, a view reads raw rows only.

**Measured.** `f897d59` against `936c3b5`, alternately, on an otherwise idle 32-core VM:

    tideline bench rejoin --depots 6 --docs 50000 --rate 500 --link leo --net-effect --writes running --cpus 2,4,6,8,10,12

| | Before | After |
|---|---|---|
| write while rejoining, p99.9 ms | 108, 89, 108 | 23, 34, 28 |
| read while rejoining, p99.9 ms | 23, 16, 13 | 16, 16, 13 |
| longest wait of any request, ms | 131, 131, 131 | 41, 73, 34 |
| seconds to converge | 4.3, 4.6, 4.6 | 4.7, 4.3, 4.6 |
