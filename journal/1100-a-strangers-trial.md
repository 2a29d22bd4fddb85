# A stranger's trial

2027-01-10

**Status:** done once, at 5f7e92d8, by a model that had only the README and what it leads to. No person has tried this. The main job was then timed on a quiet machine, at 3a50b8a3.

**Summary:** the README, the tutorial, the package and six features did as the documents say. **The main job, on 60 depots, never reached the heal** on an overloaded machine, so it has no audit. On six depots it was sound.
**On a quiet machine it ended with a clean audit, in both of two runs:** 25.8 and 25.2 s, where release 0.4.0 took 28.1, 23.6 and 24.6. But writes took longer to become visible than in 0.4.0, and missed their bound.

## What worked

| Tried | Result |
|---|---|
| `go install`, the example, `dev --demo`, the tutorial | As written. The demo does not end by itself, which the README did not say: it held up a script for ten minutes |
| `scripts/package`, then `dpkg -i` and a purge, in a throw-away root with no systemd | `init` and `serve` ran as the user `tideline`, the admin's token worked, and the purge left the data |
| `serve` as that user on one core, directly and through a symlink | It kept its pid, and had a slack of 1 ms (50 µs on two cores). SIGHUP brought in a new token, and SIGTERM ended it with 0 |
| The Python client, with one depot of three cut off across an epoch | Sorts, totals, a floor, racing uploads, history and its erasure were right on both sides, and after the heal |
| The migration recipe, begun during that outage | It waited for the depot, converted its correction, and listed the one manifest with both fields |
| The commands in the pages on sorting, rules, files, history and floors | As written, but the floor's example had no stock to sell, and its depot is not one of `tideline dev`'s |

PyPI was out of reach, so `pip install` ran with `--no-index --no-build-isolation`, on Debian's setuptools and urllib3.

Two things are left as they are. A read of a file at a depot that had just been cut off took 24 s to fail in Python, retries included.
And `home open oslo`, in a swarm with no such depot, says "the home of the zone oslo is oslo", and not that there is none.

## The main job

    tideline-lab bench rejoin --workload freight --scale 0.1 --depots 60

It ran once (seed 910721), at nice 5, on 32 cores with a load average of 60 to 130, much of it other work.

- The played hours ended after 256 s. In the compaction under live load, requests then began to time out. The report broke `keeps-serving` 90,643 times, and no other rule.
- The benchmark's one process makes the load and also carries every link. Its cores were full for 166 s, and it passed packets up to 67 s late. Depot 0 went offline, and took three minutes to learn of an epoch that it had announced.
- Each depot may have 1,000 requests unanswered, so 60 can want 60,000 sockets. The limit was 20,000. The process ran out, and grew to 26 GB.
- It had not recovered at 598 s, when it was stopped with SIGUSR1. It printed its table, audited nothing, and exited with 1.

The likely cause is that a starved benchmark starves the links, and then cannot catch up with its own load. **That is not proved:** the stall did not recur [on a quiet machine](#on-a-quiet-machine), but no older build was tried under overload, and the 26 GB were not profiled.

Two things in the report misled, and are mended. The benchmark's own `too many open files` read as a node's silence: it now says whose fault that is, and still breaks the rule.
And memory read as 100% full, as it does when `/proc/meminfo` cannot be opened. The same lack of files probably explains the 858,673 MB a second written to disks, which is not mended.

The smallest run in [the manual](../docs/bench.md#on-one-machine), on four cores of that machine, converged in 2.2 s with all six nodes audited and sound. It was `SATURATED`, and missed the bounds on clients' waits.

## On a quiet machine

The two builds took turns, oldest first and with no warm-up, on a virtual machine with 32 cores, 128 GiB, the same limit of 20,000 files, and no other work.
Each was played and judged by its own benchmark, so the benchmarks differ as well as the nodes. The seed is the one that stalled. A build's first run made its imports.

    go build -o bin/ ./cmd/tideline ./lab/cmd/tideline-lab
    bin/tideline-lab bench rejoin --workload freight --scale 0.1 --depots 60 --seed 910721 --imports imports

Three turns were planned. **The new build's third was not started,** since it could not have ended in the time that we had. All five runs are below, in order.
In the first turn (†) the hypervisor withheld up to 42% of the cores from 0.4.0, and 21% from the new build, whose disk was saturated too.

| | 0.4.0 (`507aa630`) | `3a50b8a3` |
|---|---|---|
| **Seconds until all have everything;** the floor is 10.0 | 28.1†, 23.6, 24.6 | 25.8†, 25.2 |
| The audit | sound, all three | sound, both; 60 of 60 with one digest |
| Writes lost, and rules broken | none | none |
| The compaction under live load, where it had stalled, s | 16.4†, 15.7, 16.0 | 16.9†, 16.3 |
| A read, p99.9 ms; the bound is 50 | 91†, 34, 269 | 574†, 36 |
| A write, likewise | 162†, 105, 294 | 524†, 100 |
| A write until it is visible, p99 s; the bound is 5 | 2.9†, 3.7, 3.4 | **6.2†, 5.5** |
| A node's peak memory, MiB | 368†, 360, 363 | **421†, 407** |
| The nodes' cores in the return's worst second, % busy | 89†, 80, 81 | 53†, 57 |
| The whole command, s | 331†, 259, 265 | 282†, 264 |
| Its processor time, s | 5,254†, 4,156, 4,252 | 4,059†, 3,831 |

- **The return is no faster.** Its times lie within 0.4.0's range, but above both of 0.4.0's undisturbed runs. Two runs cannot settle a difference of a second.
- **Two figures were worse in every run:** the time until a write is visible, by about 2 s, and memory, by about 50 MiB. We have not looked for the causes.
- Every run was marked `SATURATED`, so the waits are partly the machine's.
- The manual's "five minutes, 32 idle cores, 30 GB of memory" holds. A run used about 15 cores on average, filled the nodes' cores at its peaks, and held at most 17% of the memory.
