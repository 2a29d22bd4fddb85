# Files

2027-01-10

**Status:** in use. [The manual](../docs/files.md) has the promises, and [the format](../docs/formats/files.md) the bytes.

**Summary:** a file's description is one of the swarm's own documents, and its bytes go to two keepers, which fetch them when a holder asks whether they have them. Nothing records where a file is.
A return with 1 GB of files is as quick as one with none. Two targets are missed: node to node on loopback is 240 to 248 MB/s and not 300, and a geostationary link that loses packets is used to 0.74 to 0.90 and not always to nine tenths.

## The problem

A photo had to be cut into documents, which went to every depot. On a link of 512 kbit/s a small write waited 81 s behind 5 MB.

## The choices

The last three rows were built both ways, but for the window's first option. The others were decided by argument.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| What a description is | One document for each upload, written once. An upload or a delete deletes those that it has seen | One field for the key. The loser of a race would move to a list, which would then have to keep its bytes alive. This way the merge decides nothing, and 0.4.0 passes descriptions on. The price: a loser is under its file's `conflicts`, and not in the quarantine's list of superseded values |
| When bytes are erased | When the node holds the change that wrote the description, and has no description. That change is in the file's name | When a current node lacks the description. A keeper that has lost its log's tail would erase a copy that others count on, and a ship at sea could erase nothing |
| Who has a file | Asked of the keepers, and asked again when one restarts or goes | A mark by each keeper, which every node would pay for, and which a lost disk makes false |
| Which keepers | By a hash of the file's *site* and the keeper | By the file. A ship would send to all keepers at once, with a window and a queue for each |
| Who moves bytes | Always the receiver | A push needs sessions at the receiver, and would let a partial leaf write there. `direct` now takes requests from either end, so a depot behind NAT dials and is then asked |
| How bytes are stored | Blocks of 16 KiB with checksums, twice until shared | Segments, which are built and checked in memory. Nor `transfer`, whose pieces are whole in memory, and which joins only neighbours. The sender, the window, `direct` and `ask` are those that existed |
| A backup | Any depot's fetches every file | Only a keeper's, at first. But one backup from any depot has always covered the swarm |
| The window | A round trip and 250 ms, and up to two more only as a round trip grows to 256 KiB | Two more in any case, as updates have: a queue of 1.45 s at 512 kbit/s. At 4 Mbit/s to a leaf, the scaled extra gave 0.65 of the link and writes of up to 4.9 s. Bounded at 200 ms on a shared link it gave 0.96 and 1.0 s |
| A leaf's connection | A second one, as a bypass of `ask` | Its only one. With 1% loss a write to the leaf took 1.6 s at the median at both 512 kbit/s and 15 Mbit/s, against 0.9 and 0.5. At 15 Mbit/s the file had 0.45 of the link, against 0.80 |

## Figures

`lab/files/measure.py` makes them all, on real nodes.

**Loopback,** in three runs on a quiet machine of 32 cores, with one disk for all nodes. The large file has 500 MB. No node took over 95 MB of memory.

| MB/s | curl | The command | Python |
|---|---|---|---|
| Up, to two synced files | 410, 442, 464 | 158, 386, 439 | 395, 387, 409 |
| Down | 1,231, 1,359, 1,108 | 884, 904, 939 | 707, 784, 765 |

`dd` wrote two such files at 204, 681 and 814, so the disk was disturbed in the first run. The command uses the Go client. **From node to node it was 248, 247 and 240.**
A file of 20 kB takes 3.5 to 4.5 ms up, 60 to 80 with `copies=2`, 1.1 down, and 4.4 to 5.6 down at a node that must fetch it.

**A return** on 15 Mbit/s, with an epoch and 20 MB of its own documents, converged in 10.3, 10.7 and 9.5 s with no files. With 1 GB it took 10.1, 10.3 and 9.3. On an overloaded machine it was 12.2, 11.5 and 12.7 against 16.5, 12.5 and 11.8.

**Links,** in single runs on an overloaded machine, with files of 25 s. The share is of payload, over the last two thirds. The first seconds go on round trips, so the whole file had 0.53 to 0.94. Writes are from the put until the other end shows them.

| Site | Link | Share up | Down | Writes up: median, most | Down | Alone, up and down |
|---|---|--:|--:|---|---|---|
| depot | 15 Mbit/s, 40 ms, 0.5% loss, speeds not given | 0.91 | 0.94 | 0.07, 0.36 | 0.07, 0.12 | 0.05 |
| depot | 512 kbit/s, 600 ms | 0.86 | 0.90 | 0.34, 0.36 | 0.42, 0.85 | 0.33 |
| depot | 15 Mbit/s, 600 ms, 1% | 0.86 | 0.76 | 0.33, 1.87 | 0.34, 1.23 | 0.33 |
| leaf | 15 Mbit/s, 40 ms, 0.5% | 0.87 | 0.95 | 0.31, 0.54 | 0.19, 0.30 | 0.31, 0.10 |
| leaf | 512 kbit/s, 600 ms | 0.88 | 0.96 | 0.35, 0.85 | 0.86, 1.00 | 0.34, 0.50 |
| leaf | the same, speeds not given | 0.79 | 0.79 | 0.38, 0.88 | 0.53, 0.92 | 0.33, 0.50 |
| leaf | 512 kbit/s, 600 ms, 1% | 0.87 | 0.90 | 0.34, 1.39 | 0.93, 4.47 | 0.33, 0.50 |
| leaf | 64 kbit/s, 600 ms, 1% | 0.79 | 0.81 | 0.43, 1.89 | 0.89, 1.56 | 0.36, 0.49 |
| leaf | 15 Mbit/s, 600 ms, 1% | 0.74 | 0.80 | 0.33, 0.42 | 0.53, 1.52 | 0.34, 0.50 |

In the simulator, 5 MB cost its ship 5,009,274 bytes, and another leaf 1,193 in that time, with ten other writes. Three thousand files of 5 kB crossed 512 kbit/s in 261 s.

## What failed

- A keeper that had taken a copy in another's place never let go of it. It must go on asking until those before it have the file.
- A power cut undid one renaming and kept a later one, and the node took that for damage.
- At first a leaf on a tight budget spent 8.05 MB on 6 MB of files. A refusal overtook the pieces before it, which were then fetched again, and small pieces cost more. It is now 6.6.
- With the second connection, `ask` sent a slow piece twice, since its search overtook the answer: 0.58 of the link was payload, and 0.91 was used. Such requests now wait 10 s.
- A keeper with a full disk got no descriptions, and said for ever that it was about to fetch the file. This one was found by reading.
- Uploads first kept their `Content-Type`. A page could then have run beside the console, so they do not.

## What stands in the way

- **Node to node:** an upload reaches over 400 MB/s through the same writer, so the limit is before it. `direct` cuts each piece into frames of 16 KiB on the loop, and copies it several times. That has not been measured by itself.
- **A write may take over a second more on a link that loses packets.** Alone, one took 2.4 s there, so some of that is its own loss. The rest is the modem's queue, which lengthens TCP's timer.
- With `--uplink`, the sender uses 0.88 of it for payload, by design.
- A leaf's files pass from its upstream to a keeper over the links of live changes. So do those between two depots that cannot dial each other.
- A keeper has every file's name in memory, and reads all descriptions at each epoch. Nothing over 3,000 files has been tried.
