# Bugs found by simulation

**Status:** a record, from the first design. The simulator is now `lab/sim`. Since [entry 65](65-the-merge.md) it judges answers by a model that shares no merge rules with the product, and since [entry 52](52-two-copies-and-an-inventory.md) an alarm no longer excuses a loss.

**Summary:** the simulator runs whole replicas on a simulated network, clock and disk, under random faults, and checks every answer. This entry lists the bugs that it found, among them a fork of the swarm and lost writes,
and the places where the simulator itself was too kind or simply wrong.

**Background.** The *gate* held a change back until those that it built on had come ([entry 21](21-holding-back.md)). The *ledger* is a node's second copy of its own writes, and the *anchor* is the file that names its epoch. [The journal's words](words.md) has the rest.

2027-01-04

**The problem.** Each package had passed its own tests, and the whole ran. Nothing had yet crashed the whole at every step.
[docs/testing.md](../docs/testing.md) describes the simulator; this is why it has its shape, and what it found.

## Choosing what to compare answers with

| Option | |
|---|---|
| Compare depots with each other at the end | Blind to a loss that all share, and to any wrong answer on the way |
| Judge from clients' histories alone | The black-box check does. It must allow whatever might have happened |
| **A model that is told the depot's epoch and clock** | Chosen: one right answer for every read, at any moment. It trusts `merge`, so two checks that do not were added |

Only the last was built here.

## The bugs

A seed is the one that showed the bug at the time; it names another history now. Each has a script in `internal/sim/regress*_test.go`, which
we saw fail without its fix.

| Seed | What happened | Fixed in |
|---|---|---|
| 4446 | **Two successors.** A founder, restored to the first epoch, was a quorum by itself, and committed while fetching a newer epoch | 8a899af |
| script | That fix was not enough: at its start the founder proved itself a majority before reading its roster | eb83251 |
| 645 | **An acknowledged write was lost.** Its fsync had failed, but after a restart it read back from the cache, and its repeat was acknowledged | c20edf9 |
| 26 | **A destroyed depot's writes could be lost.** A peer that only listened did not sync its log for five minutes | 4dca9dc |
| 729 | Rot in a quiet log's last write passed for a torn tail, since the mark after it was never synced | 708f6b2 |
| 987, 3980 | **A fold changed a document.** It forgot a birth that had outrun a delete, and so enacted what that birth guarded | 810d00e |
| 3844 | Compaction stopped for ever: the one voter to accept a candidate kept pressing it after its copy had rotted | 13cad28 |
| 317662 | So it did when the one sound copy was on a depot that had folded it while fetching it, and went on serving from the fetch | 035528b |
| 326031 | Convergence took over 60 s: a fetch waited four round trips for dead sources, and had timed the trip across a stall | 62e9af7 |
| 43 | With epochs every 3 s on a geostationary link, a joiner never arrived | 7fca8dd |
| 3160 | It arrived, but never caught up: the timer waited for its fetch, and then fired at once. Now it gets as long again | `timerDue` |
| 189 | A request to compact found "no quorum" while the voters were fetching the last epoch | 21663c0 |
| script | With that fixed, the request used up its ballots while it waited | 636e53e |
| 19635 | Two joiners caught up with each other alone, and after a restart never found the founder | 2cfa2a0 |
| 52779 | Convergence took over 60 s. The relay offered changes that waited in the gate, but could not send them | 392061f |
| 15284 | So it did when a 30 s rejoin was followed by the gate's full 30 s wait, for a change that a wiped disk had taken | `gatePatience` |
| 455 | A depot whose snapshot would not open refused every read, and called itself current | 21b61cd |
| 483 | A depot that lost its last neighbour while catching up called itself current | 9317db2 |
| 33405 | So did one whose backlog was still in the gate | 248cd87 |
| 43501 | So did one that had heard nobody for 16 s: a stall had stretched its estimate of a round trip, and with it its proof of a majority | `maxPacedRTT` |
| 334772 | A slow rejoin brought a change whose predecessor was lost; the neighbours' 30 s wait then overran the minute | the wait is 20 s |
| 343392 | A request to compact chased changes that its node had since lost, through eight epochs, and a laggard never caught up | it is refused |
| 349930, 351539 | A table that read back wrong was retried only after a second, and writers were refused meanwhile | retried at once |
| review | Rot in a quiet log's synced mark passed for a tear, and hid the next write. Its test is in `internal/wal` | `Vouch` |
| 1828 | A watch missed a claim that a skipped epoch had settled the other way | ec882cc |
| 29707 | A watch missed a claim that lost to one which had since been replaced | f4a48a0 |

## What we got wrong

- **The first simulator was too kind.** After five fixes it passed 4,999 histories of 5,000. Faults that strike one machine while it recovers,
  and two stricter checks, then failed 53 of 6,000. Holding jobs up between disk steps found one more bug.
- **A fix elsewhere hid a bug.** The fold's bug vanished when the gate arrived, because changes now seldom merged out of order. With the
  gate's wait set to nothing it was back four times in 9,308 histories. A third of all histories now run so.
- **Some failures were the simulator's.** Each check was corrected, and says why where it stands:
  - a patch that turns a scalar back into an object rightly replaces the members that it saw there;
  - a sole voter need not hear anybody to be current;
  - a fetcher that dies holds an old epoch on its source for a minute, so tidying gets 100 s. Convergence still gets 60;
  - a machine gets its 5 s to recover from a disk fault only once it is no longer paused, for a failed flush as for a failed log (seed 221239);
  - writes that follow a lost one stay in the ledger;
  - the alarm that excuses a loss may come after the faults end;
  - it withheld vouching from a sound disk, and vouched for one whose vote had rotted. That forked the swarm (seed 35416). Such a vote now stays unsure, and the simulator vouches for rotten disks again;
  - dropping a quarantine entry rightly takes a value that had been replaced in it, even if the replacement is lost later (seed 348, and `account_test.go`).
- **Five excuses were wider than their stories,** a review found, and were narrowed:

  | It excused | Now only |
  |---|---|
  | a missing last write, on any disk whose log had ever rotted | if the log rotted since the fsync before that write's, and a second fault could have taken its mark. "Since the write" was too narrow: rot just ahead of it hides it too (seed 43017) |
  | any value whose writer had seen any lost change to the key | if that change was a creation, a claim or a delete |
  | a patch dropping an object's members, if the field had ever been a scalar | if it showed as one just then |
  | refused writes after any pause that began during a flush | if a disk fault reached into the pause |
  | any ledger file, after a `LOST` alarm | those that the epoch does not cover |

- **Two things cannot be fixed, and are limits.** A write's record that rots just after a power cut took its mark cannot be told from a torn one,
  short of a second fsync for each write. And no rule can protect an epoch's only voter from an old copy that knows of nobody else.

## Cost

25,000 histories, which is 265 simulated hours, took 54 minutes of processor time on a shared and busy machine: 0.13 s each.
An earlier long run was 40,000 histories, of which two failed: seeds 317662 and 326031 above.

The first try at 100,000 in a row, on `56aca1c` from seed 300,001, was stopped about halfway with four failures: 334772, 343392, 349930 and 351539 above. With their fixes, on `7825275`,
the same 100,000 seeds all passed: 1,044 simulated hours.

## An epoch that rested on one file

Seed 1781, after the relay's timing had changed. The power failed between the two copies of the anchor; the node restarted on the newer, and a full disk kept it from
rewriting the other. Then the newer rotted, and the node went back an epoch, to a snapshot that it had deleted. The rule had always been that nothing acts on an anchor until both
are written, but a start broke it. A start now takes the older of two sound copies.

After the day's last changes to the protocols, a run from seed 1,000,001 failed at its 48,118th history ([entry 25](25-mending-the-log.md)). With that fixed, the same 100,000 passed in a row at `26e97cb`.
121 of them needed the one remaining excuse for a silent loss: several flips in the log's last write, and a stop just after it.

## Three more

| Seed | |
|---|---|
| 3002808 | Two joining depots never caught up, once each piece of a backlog cost two jobs ([entry 38](38-sharing-the-scanning.md)) |
| 4003375 | A restart replaced a ledger file with its own tail ([entry 39](39-taking-in-a-backlog.md)) |
| 7706703 | An epoch had been decided, and shown only by a node that was then destroyed. The last ballot's owner had restarted, so nobody finished it. Any node now reopens such a ballot |

With those fixed, 100,000 histories in a row passed at `907805f`.
