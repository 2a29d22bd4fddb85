# A stranger's trial

2027-01-10

**Status:** done once, at 5f7e92d8, by a model that had only the README and what it leads to. No person has tried this.

**Summary:** the README, the tutorial, the package and six features did as the documents say. **The main job, on 60 depots, never reached the heal** on an overloaded machine, so it has no audit. On six depots it was sound.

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

The likely cause is that a starved benchmark starves the links, and then cannot catch up with its own load. **That is not proved:** neither a quiet machine nor an older build was tried, and the 26 GB were not profiled.

Two things in the report misled, and are mended. The benchmark's own `too many open files` read as a node's silence: it now says whose fault that is, and still breaks the rule.
And memory read as 100% full, as it does when `/proc/meminfo` cannot be opened. The same lack of files probably explains the 858,673 MB a second written to disks, which is not mended.

The smallest run in [the manual](../docs/bench.md#on-one-machine), on four cores of that machine, converged in 2.2 s with all six nodes audited and sound. It was `SATURATED`, and missed the bounds on clients' waits.
