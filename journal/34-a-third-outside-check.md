# A third check from outside

**Status:** a record of checks on the first design. The cases that it added are still in [the check](../docs/check.md). The two faults that it found were fixed in entries [35](35-giving-up-on-evidence.md) and [36](36-a-pool-of-one.md).

**Summary:** the store had come to promise more than the black-box check tested, so we listed the promises again and added the missing cases. In some 500 rounds on real nodes, two showed wrong answers:
a write was quarantined although it had raced nothing, and a quarantined increment lost its writer's name. A third found a node refusing to serve after one flipped bit. No write was lost. The check itself was wrong three times.

**Background.** A *round* starts a small swarm, loads it while faults strike, and judges the record of every request and answer ([entry 14](14-black-box-check.md)). `local` is such a round, `tables` tries each documented rule in turn,
and `orphans` stages writes whose cause is missing ([entry 26](26-orphans.md)). In the tables below, "Store" is the commit under test.

2027-01-04. All runs were on twelve cores of one shared machine, with a load average of up to 58.

## The problem

The store had changed much since [the last check](14-black-box-check.md), and promised more. So the promises were listed afresh, from the documents
alone and without reading the store's code, and compared with what `tideline-check` judged.

| Promised, but not judged from outside | Now |
|---|---|
| A field that all keep writing loses no concurrent value, and is clean after a quiet write. Each client wrote a contested field only once | `--crowd`, and a case in the tables |
| What a depot deletes need not travel, yet edits that raced it are kept. A contested key had only one delete | `--crowd` |
| A flipped bit in the log costs no write. An alarm excused any loss, and `repairing` any refusal | `--rot`, and a case in the tables |
| The later timestamp shows, and a tie goes the same way everywhere. The tables had come to avoid ties | A case in the tables |
| Orphans: the 20 s wait, compactions, retry, discard, and landing late | `orphans` |
| All of it on one core, and over links with delay | `--cpus`, `--round-trip` |
| The wait's bounds in bytes, long runs, garbled sectors, void retries, concurrent sets of a counter, clocks that disagree | [Still not reached](330-one-check-from-outside.md) |

The new clients are behind a flag, so that the old rounds keep their requests and faults, seed for seed.

## How to know the right answer

The check cannot see inside a node. So each case is arranged so that the answers themselves show what each write had seen.

- **A crowded field.** Each patch also raises its writer's own number in the document, so every read says which patches it holds. The reads before and after a patch bound what that had seen.
- **Churn.** Each write makes a field of its own, and each delete or put has `If-Match`, which pins the fields that it saw. Every other field must be on show or in quarantine, once.
- **A tie.** A read gives only the losers' timestamps. So two depots merge first, and a third then beats both, which shows both times.
- **An orphan.** Cutting a link cannot make one, since a depot that has a write also has its cause. So the check makes the cause so large that it is nearly all of that depot's log, and then garbles the middle of the log.

The new cases can fail: v0.1.0 fails the flipped bit's case, and four of the five rows of `orphans`, for just the flaws that were fixed since.

## Every round

| Store | `local` | `tables` | `orphans` | Acknowledged writes | Cuts | Kills | Broken by the store | Spoiled by the check |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| `7ec82bf` | 90 | 22 | 2 | 638,079 | 554 | 300 | 0 | 2 |
| `7e2325c` | 65 | 18 | 12 | 542,188 | 367 | 194 | 0 | 0 |
| `96238b4` | 135 | 37 | 26 | 1,126,691 | 754 | 381 | 0 | 0 |

The rounds had fresh seeds, three, five or seven nodes, 12 to 100 s of load, and one disk wiped, restored or damaged in each. Of the 290, 237 had the `--crowd` clients, 163 held each node to one core, and 84 had
a bit flipped in a log. At least 34 cuts outlasted the 20 s wait. Replaced values lingered as conflicts 44 times in all their reads, as the documents allow.
One `run` against five nodes, which were killed all at once, also passed, as did `go test ./internal/blackbox`, in 59 s on two cores. No power was cut.

## Where the check was wrong

| Round | What it reported | Why that was wrong | What it does now |
|---|---|---|---|
| Seed 501533577 | A value lost from the crowded field | The write that replaced it had the number 0, which the judge took for no write | Numbers patches from 1 |
| The first `orphans` | The damaged node never became ready | It was still cut off, and a damaged node answers 503 `repairing` until it has peers | Requires that answer |

The second was a documented limit, since [removed](52-two-copies-and-an-inventory.md), but a hard one: **a depot that is offline, with damage that its log cannot mend, serves nothing until its link returns.**

## On the last fixes

| Store | `local` | `tables` | `orphans` | Acknowledged writes | Broken by the store | Spoiled by the check |
|---|--:|--:|--:|--:|--:|--:|
| `9b90537` | 67 | 17 | 12 | 519,531 | 0 | 0 |
| `74dbcf7` | 74 | 19 | 14 | 600,267 | **1** | 1 |

**Seed 588078622 broke `no-needless-quarantine`** ([since fixed](35-giving-up-on-evidence.md), by neither cure below). A depot was cut off, restarted twice, connected for about a second, and cut off for 25 s more. Each restart makes a depot a new writer. In that second it had passed on its newest writer's
changes, which were in memory, but not its first writer's, which had to be read from disk. Twenty-one seconds later two nodes [gave up waiting](21-holding-back.md) for those, and listed the edits in quarantine until the depot returned.
Nothing was lost. We read this from the record's times and ids. The documents allow for it, but it is a wrong answer.

| Cure | |
|---|---|
| Never give up while the writer's depot is merely out of touch | It cannot be told from one that is destroyed, whose surviving writes would stay hidden until an operator removed it |
| Offer a neighbour a node's later writers only once it has the earlier | Closes this case, though not a cause that is another depot's. It is the next thing to build |

**Seed 476585236 was the check's mistake.** It expects a compaction of a quiet swarm to change nothing. But this one finished an epoch that had been proposed earlier, which held a rival's claim on a key and not that rival's later release.
So a claim that was still provisional lost its key, as the rules allow. The check had allowed for that only if the rival had been listed in the quarantine beforehand.
It now also accepts a rival that is in its own record, if two epochs were committed and every value is kept, and it never lets a final document change.
A review then found that too loose, as creations that had long been replaced counted as rivals, and narrowed it (`70ca233`). The round's record passes under both rules.

Real power cuts at `74dbcf7` are in [the results](54-first-results-on-vms.md#real-power-cuts).

**One more, at `7ba585b`.** After a small change to the codec, 39 `local`, 9 `tables` and 7 `orphans` rounds passed, and a tenth `tables` failed; we stopped it once the cause was plain. Its flipped bit hit the header of the log's
last [parity frame](25-mending-the-log.md). No record was missing, but the node could not know that, and answered 503 `repairing` while offline. The log's own test had accepted this. Such a header is now mended, and that test allows no exception.

**On that fix, `60f6b3b`:** 33 `local`, 9 `tables` and 6 `orphans` rounds, of which one failed. **Seed 631672521.** The last compaction moved a quarantined increment out of its writer's entry, into one with no `node`.
Every value was kept. It looked like a case that we had documented, in which an epoch that lacks the delete adds the increment to the counter's nameless sum, which we [later confirmed, and fixed](36-a-pool-of-one.md). The check is unchanged.
