# How long a watcher rests

2027-01-10

**Status:** in use. With 10,000 watchers of one key, the target of 0.31 s is **not met**.

**Summary:** each watcher rested 0.4 ms after an event for every watcher on the node, so among 10,000 a change waited 4 s on a core that was 13% busy.
It now rests by what the events of the watchers that are busy cost, so that they take about half of a core at most.

| Option | Outcome |
|---|---|
| A smaller constant, 80 µs | 0.84 s among 9,990, in a trial. But idle watchers still slow the busy ones, and events with documents, which cost more, could fill the core |
| **By the busy watchers, and a running mean of an event's time** | Watchers of their own keys rest 20 ms, however many there are. The mean also rises when the core is short, so they give way. It counts at most 200 µs for an event, since a slow client is no cost |
| No rest | Clients could take the core from live changes and folds |

| p99, with ten changes a second. One run each, on a busy machine | Before | First try | Now |
|---|--:|--:|--:|
| 9,990 watchers of one prefix | 4.0 s | 3.3 s | 1.3 s, on 58% of the core |
| 1,000 | 0.41 s | 0.29 s | 0.06 s |
| 9,990 of their own prefixes, a hundred of which change often | 3.7 s | | 0.01 s |

On an idle machine, in turn, `bench node --only watchers --docs 10000` gave 3.43, 3.49 and 3.65 s for the first try, and now 0.87, 0.88 and 1.08.

**A wrong guess.** The first try timed `Poll` too, and so the wait for the hub's lock when all were woken at once. That drove the mean to its cap. We first blamed a mean of too few events, and a longer one gained 4%.

**What stands in the way.** In a profile of 9,990 watchers of one prefix, on a busy machine, the `write` system call took 22 µs of each event, and all else 33. So one round takes 0.22 s in the kernel alone, and 0.31 s needs all of a core and twice as cheap an event.
