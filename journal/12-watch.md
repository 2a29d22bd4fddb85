# Watches: one ring, a few marks, and a pause that grows

**Status:** in use.

**Summary:** a *watch* tells a client which keys have changed. All watchers share one ring of recent keys, so a slow one costs no memory, and one that falls off the ring is told to read afresh.
Sending an event costs far more than noting a key, so the pause between events grows with the number of watchers. A thousand then take about a tenth of a core.

2027-01-04

## The problem
A node applies 30,000 changes a second on one core. Within a fifth of that core it must serve 1,000 watchers of narrow
prefixes, or one of everything. A slow watcher may not stall a writer or grow memory, and no watcher may miss a change
without being told.

## The design
The store publishes *keys*, not values, into one 16 MiB ring. An event's id is a position in the ring, with a random name
for this run of the node. A watcher that the ring has passed by, or whose id is from another run, gets `reset`. That one
rule covers slow clients, restarts and rejoins. Until the first watcher comes no id exists, so nothing is recorded.

Two things were open: how a watcher finds its keys, and how often it may send.

## Measured
`go test ./internal/httpapi -bench Watch`, pinned to one core with GOMAXPROCS=2: real sockets, 30,000 keys a second, each
wanted by one of 1,000 watchers. The share includes the readers, which run in the same process. The machine was shared and
busy. Three runs each:

| Finding keys | Pause after an event | Share of the core |
|---|---|---|
| marks | 20 ms | 83%, 77%, 64% |
| marks | 100 ms | 42%, 42%, 42% |
| scan the ring from the first match | 400 ms | 34%, 31%, 33% |
| **marks** | **400 ms** | **13%, 11%, 10%** |

One watcher of everything took 3.7%, and the benchmark with no watcher 1.4%. Publishing costs the store 6 ns a *call* before
anyone has watched, 36 ns a key with one watcher, and 45 ns a key with 1,000 (`go test ./internal/watch -bench Publish`).

## What we chose, and why
- **Keys are cheap and events are dear.** An event is a wake-up and a system call: some 40 µs with its reader, a thousand
  times a key. So the budget is really one of events a second. No fixed pause suits both one watcher and a thousand, so the
  pause is 0.4 ms for each watcher and at least 20 ms: at most 2,500 events a second in all. A change after a quiet spell
  is still sent at once. The price is up to 0.4 s of delay at 1,000 busy watchers.
- **Marks, then scans.** If every watcher scans the ring, the work is watchers times keys. So the publisher finds a key's
  watchers with one lookup for each distinct length of prefix, and each notes the position. A watcher with more than 256 marks
  stops noting and scans, which is cheap exactly when its keys are that dense. Its memory stays at 2 KiB.
- **A queue for each watcher** was not built. It would need its own bound and its own overflow rule, and the ring as well, for resuming.

## Traps
- A quiet watcher's id grows old though it has missed nothing, and a reconnection would reset it. So its id is renewed
  whenever the ring has moved on by an eighth.
- An event that reports a new epoch must not carry an id past keys still unsent. Nor may the early parts of an event split
  for size. `TestNeverASilentGap` mirrors a store through lost events, stalls and resets, to hold the first.

## What HTTP costs
`go test ./internal/httpapi -bench Patch`: 64 connections to a backend that does nothing, on one core, the clients included.
A patch took 23 µs of CPU with GOMAXPROCS=1 and 28 µs with 2, of the 66 µs that 15,000 writes a second allow. That left
enough, so we kept `net/http`. If the write rate falls short, this is the largest fixed cost to go after.
