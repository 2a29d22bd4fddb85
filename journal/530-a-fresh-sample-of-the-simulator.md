# A fresh sample of the simulator

CI's seeds are no fair sample, since we mend what they show. These had never been played. The samples are small, so the rates are rough.

| | At | First seed | Played | Failed |
|---|---|--:|--:|--:|
| histories | `c011c650` | 5100000 | 600 | 0 |
| histories | `e03f1bce` | 5100600 | 1,000 | 1 |
| tales | `29bf8451` | 510000000 | 4,000 | 1 |
| tales with deadlines | `29bf8451` | 510000000 | 4,000 | 2 |
| tales of retries, half with deadlines | `29bf8451` | 510000000 | 2,000 | 0 |

```sh
go test ./lab/sim -timeout 0 -run 'TestHistories$' -seed 5100600 -histories 1000 -failures 30   # about 7 minutes on six cores
go test ./lab/sim -run 'TestTales(With|Of|$)' -seed 510000000 -tales 4000
```

The history was [a false `final`](bugs/document-is-called-final-while-its-creating-batch-is-undecided.md), which is mended. All three tales fail at `a1062a8c` too:

- One lists [part of a lost batch as expired](bugs/part-of-a-batch-that-lost-to-a-rival-is-listed-as-expired.md), which has since been fixed.
- In one, a chain of two claims was discarded, and the value before it showed at a depot that lacked the rival. The entry names only the chain's last change, so the model took the first to stand. By reading, that is a false alarm.
- In one, a patch of an object's member raced a delete of one of two merged creations, and was listed. Its depot's beaten value in the other then showed. The model took the patch to have replaced that. By reading, that is a false alarm too.

## Seed 305142

At `faccd8a8` it said that part of a given-up write was not listed, and was suspected of being a loss. It is none.
The write had raced a delete. The depot that held it retried its entry, and later deleted that document too. `reference.hasRetriedCopy` excuses a retried value only while the newest epoch has its copy. The check has not been changed.
