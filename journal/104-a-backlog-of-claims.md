# A backlog of a million claims

**Status:** in use since 2027-01-05. It goes on from [entry 76](76-what-a-claim-costs.md), and changes no verdict. The earlier code is at `2135002`.

**Summary:** when depots returned with 1.6 million conditional writes, the swarm did not converge in 300 s. We made such a backlog a third of the bytes, and stopped judging it twice.
Two thirds of the nodes then converged in about 100 s, but five on one slow machine did not in 360 s. **The target of 60 s is still missed,** and so are the guards. No audit found a wrong answer.

## The problem

In the `contend` workload, depots book keys that they all share, with conditional writes, or *claims*. Every node judges every claim. By default the benchmark has six depots of 18 return with 265,000 claims each, while the swarm makes 3,000 more a second.

We first fed that backlog to one store by itself. It was 124 MB on the wire, which takes over a minute to spread on these links, and 35 s of processor time.
Then we profiled whole swarms, which showed something worse. A compaction began seconds before the heal. The nodes took in a million claims while it was being agreed.
A swap judges afresh every claim that lies beyond the new cut, so each node then spent up to 112 s on that, out of live sync, and with two sets of verdicts in memory.

## What changed

| Cause | Change | Effect |
|---|---|---|
| Two thirds of a backlog was its transactions' records. The codec took them for plain text, and their keys put them in no useful order | A record names changes by their distance from one another, and its key sorts by number. A packed run says which transaction a row belongs to, and gives only short distances from there | 78 bytes for each claim became 23 |
| A backlog that came during a compaction was judged twice | While 200,000 claims are undecided and an epoch is imminent, runs wait for it | Not measured alone |
| On a saturated core, a fold gave way to everything else. The claims that came meanwhile were all judged again at the swap | A fold of 200,000 claims has the clients' priority | The first fold of the played hours took 111 s, and now takes 45 |
| When a key changed hands, every later claim on it was judged again | A key remembers how far back any of its claims has looked. A claim watches those that it builds on | 17.7 s to apply the backlog became 14.1 |
| Each claim was found in a map of millions | It is found in a page of its neighbours | With the smaller records, 21.4 s became 16.1 |
| A key's entries were copied once for each of 30 tables | Tables are joined in pairs | A scan of 16 keys took 1.4 ms, and now takes 0.95 |
| One long run made the store refuse all writers' live changes | It refuses only that writer's | Not measured alone |
| Runs that [share a table](114-runs-become-tables.md) are judged in one step, while live changes wait | At most 50,000 claims share one | Not measured alone |
| A short run, which closes a gap in live changes, waited for all the long ones | It waits for one | Not measured alone |

The figures for one store are single runs on a shared machine, whose speed varied by a fifth. The two pairs for applying the backlog had it arrive in different orders.
`BenchmarkClaims` in `internal/storage/store` is a small form of that experiment. Taking in a claim went from 17.6 to 11.8 µs there, as medians of three runs side by side. Its other figures did not change.

## Whole swarms

Each is one run at full size, on 18 nodes with one core each. They shared three eight-core VMs with injected delay and loss. The heal came 59 minutes into an epoch.

    tideline-lab bench rejoin --hosts … --self … --seed 7 --scale 1 --depots 18 --cpus 2,3,4,5,6,7 --share-packs --workload contend --age 0 [the flags below]

| | The default | The default | `--outage split,flap --bookings-every 30` | `--outage split,flap --bookings-every 10` |
|---|---|---|---|---|
| Build | just before `a0f817d` | just before `fa77a47` | `0d6194a` | just before `fa77a47` |
| Which changes it has | the bytes, the pages and the pairs | all | all | all |
| Set of VMs | A | A | B | B |
| Seconds to converge: first node, median, last | 193, 230, 273 | 99, 100, and five nodes not in 360 | 38, 51, 74 | 177, 333, and two nodes not in 480 |
| Write to visible, p99, s | 199 | 262 | 8.3 | 354 |
| Reads and writes, p99.9, ms | 3,013 and 4,159 | 55 and 186 | 51 and 144 | 144 and 190 |
| Peak memory, MiB | 2,174 | 2,698 | 1,212 | 3,379 |
| Scans refused with 503 | 27,748 | 3,921 | none | 63,996 |
| Wrong answers | none | none | none | none |

The medians count only the nodes that converged. The third run took 124 s in entry 76, on other VMs. These VMs' speed varied by two times from one hour to the next, so some of that gain may be the machines'.

The first two runs differ in more than the build. In the second, no compaction was under way at the heal, so **it does not show what holding runs back gains.** And one of its three VMs was slow:
the nodes there took up to 36 s to swap, where the others took 14, and they were the ones that did not converge. Other work on the relay and the overlay also landed between the two.

We stopped two more runs of the default during their played hours. One was on the earlier code, to save time. The other showed the fold of 111 s. An even split at the default was not run, as playing it would take over half an hour.

## Wrong guesses, and the options that were not taken

| | |
|---|---|
| Entry 76 rejected a higher priority for the fold, by estimate | It reasoned from a node at the real rate. A node that is overloaded needs its fold most, and gave it about a twentieth of the core |
| Leave out a booking that its own depot went on to release | It would remove nearly all of this backlog, and of the quarantine that follows. But the promise is that a claim which lost is listed, and that list is the only record that a berth was booked twice |
| Let a batch extend its depot's last transaction, as a single claim does | By our count it saves 28% of the rows. It changes which claims stand, in the part of the merge that has had the most faults. We did not build it |
| Ask the kernel for huge pages, since judging is mostly cache misses | It saved 15% of the processor time in one run. It needs a goroutine that keeps telling the kernel where Go's heap is |

## What is left

- **Each node must still judge every claim that returns.** On these VMs a node spent about a third of its core on taking in the backlog, a quarter on its clients, and a fifth on collecting garbage.
- **A node that is slow enough never catches up while the load runs.** Every claim that it takes in makes its clients' reads dearer, and they go first. Each of these 18 nodes makes the reads of 33 depots, so a real depot would have more to spare.
  But the benchmark plays only one booking in five, so a real outage would leave five times the backlog.
- **Memory grows with the undecided claims,** by about 250 bytes for each, and by as much again while a fold judges them. After a long split that came to 3.3 GiB, of a depot's 4.
- **Ballots stall on overloaded nodes.** A rescuer may then name a new cut, and the folds so far are wasted.
- The first three items of [entry 76's list](76-what-a-claim-costs.md#what-is-left) stand.
