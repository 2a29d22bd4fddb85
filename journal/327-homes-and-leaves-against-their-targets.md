# Homes and leaves against their targets

**Status:** a record. No miss below has been shown to be beyond reach.

**Summary:** a grant now takes 1.1 to 1.2 round trips while its home fetches. Homes meet their targets but for one reading of what others spend. Leaves meet most, and miss a quick return at full size.

## A grant while the home fetches

[Journal 223](223-a-grant-in-one-round-trip.md) blamed the neighbour's full uplink. That was wrong. An answer carried the grant only between nodes on one epoch, so the asker waited for the home's hand-in, which gathers for 200 ms.
A change means the same on every later epoch, so it is now carried there too. That alone took the median from 1.99 round trips to 1.20, 1.20 and 1.13. The slowest of each run's 85 or so still takes 2 s.

## The table

*Earlier* marks a figure that was not measured again. The programs are in `lab/cmd`, and `rig` and `rejoin` are `tideline-lab bench`'s. `homebench` had `-fetch 60`, and one or two shared cores.

| Target | Figure | Command | |
|---|---|---|---|
| **Homes** | | | |
| At the home, p99 within 10% of a plain write's | 8% and 5%. Earlier, −1 to 16% in five runs | `homebench -at-home 5000` | Met in 6 runs of 7 |
| 1.2 round trips, from a neighbour and through a hub | 1.10 to 1.14, and 1.07 to 1.11 | `homebench` | Met |
| The same, while the home fetches | 1.20, 1.20, 1.13. Not timed through a hub | `homebench` | Just met |
| The same, while the asker fetches | 1.12, **1.25**, 1.10 | `homebench` | Met in 2 of 3 |
| Never two grants, by Porcupine | None found | `go test ./lab/zonesim`; [the outside check](../docs/check.md) | Met |
| A machine put back; `--home-waits` | [Told](../docs/homes.md#a-machine-that-is-put-back) | `TestAMachineThatIsPutBack` | Met |
| Other nodes spend ten times less | Earlier: 16 times less to apply and fold a write. **3.6** for a whole node that is also a home, with its own clients | `BenchmarkBystander`; `rejoin --workload homed` | Met for others' writes. The whole node was not profiled |
| HTTP, Go, commands, Redis, console, example and guides | Built | | Met |
| **Leaves with every key** | | | |
| 190, 56 and 12 GB a month | 135, 39 and 6.2 | `rig --leaf --scale 1 --age 6` | Met, from one played hour |
| 50 MB when idle | Earlier: 35 | `leafbench -scene idle` | Met |
| A month within 5% of its budget | Earlier: 100.00% | `TestAMonthEndsOnItsBudget -hours 744` | Met |
| Own writes in 3 s on 64 kbit/s, in a fetch | Earlier: 1.5 s | `leafbench -scene fetch` | Met |
| Never behind without bound | Under 400 s, at five times the link | `TestLagIsBoundedOnALinkThatIsTooThin` | Met |
| **Partial leaves** | | | |
| 100 MB of disk, 128 MiB of memory | 55 and 100 | `partialbench` | Met |
| 7 GB a month | **7.3 to 7.5** in a link's first 40 s. About 6 later, by arithmetic | `partialbench` | Not shown: it needs a longer run at the full rate |
| Current in 5 s after three epochs | 3.1, 3.3 and 3.3, as before the quicker build. **5.8** on a fresh machine, not traced. Earlier, **7** on a busy core | `partialbench` | Met in 3 of 4 |
| 500 on one more core | 0.84, and 40 s more at each epoch | `partialbench` | Met |
| Prefixes change; no other key's byte; the upstream refuses | | `go test ./lab/leafsim` | Met |
| **Urgent prefixes** | | | |
| 3 s at p99, inward | 2.1 to 2.4 s | `leafbench -scene photos` | Met |
| Outward | 2.1 to 2.9 s, and once **3.6** | The same | Met in 4 of 5 |
| **The main job** | | | |
| Upstream killed, wiped or behind | Earlier: sound, with 144 small leaves | `rejoin --leaves`; `go test ./lab/leafsim` | Met |
| As many as a machine holds, a third returning | 21 at full size: sound, in **138 s**, where depots are allowed 60 | [Journal 325](325-finishing-leaves.md#at-full-size) | Run. The time is missed, and might be met |
| The relay with 10,000 writers | Earlier: 0.81 s at p99 | [Journal 277](277-what-partial-leaves-cost.md#ten-thousand-writers) | Met |
