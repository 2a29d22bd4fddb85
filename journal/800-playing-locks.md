# 800. Playing locks, leases, queues and bookings against real nodes

**Status:** done, on the day that the judge was replaced, by a model that wrote none of that code.

No key was granted twice, no batch was torn, and every node ended with one digest. Four bugs were found, of which one is fixed. None is in the new judge.

## The promises, and how each was checked

Clients in Python recorded each request, its answer and its times. Most writes also put a *witness* under a key of their own, which shows if the write stands, and whose `final` tells its epoch. So each has a turn that is known to within its request.
A batch is judged in other ways than a lone claim, so locks, leases and jobs were also played with no witness.

| Promise | Check |
|---|---|
| Of rival claims exactly one stands | No two standing holds of a key overlap in the order of turns. A job's standing claims form one chain, and the earlier rival won |
| A final claim stays final | Nothing that a read called `final` fell. No two holders were between such a read and their release at once |
| A claim falls only to a rival, with its batch, or with what it relied on | Each fallen one has a standing rival that held its key, or a fallen claim beneath it |
| A conditional batch stands or falls whole | Each page of bookings has all of a booking's keys or none. A counter equals the standing bookings |
| A loser is listed, and a refusal writes nothing | Each witness shows or is quarantined, and never both. A hold with none may be `spent` |
| A restart and a fold change no answer | Documents and the quarantine are the same before and after, and digests agree |

A judge that let one claim in 200 pass its rivals was flagged in a run of 25 s, for locks, bookings and jobs.

## The runs

Each node had its own network namespace and `--memory 192MiB`, and all shared three cores. The faults were cuts, a split of all from all, kills, pauses and compactions on the larger side.

| Swarm | Seconds | Granted | Fell |
|---|--:|--:|--:|
| Five depots | 45 | 12,004 | 3,099 |
| Five, with 48 kB for the judge, and its freed pages overwritten | 60 | 11,841 | 5,253 |
| Five, of which two ran 0.4.0, through seven epochs | 70 | 18,373 | 5,872 |
| Three, with the race detector and 400 kB for the judge | 90 | 8,578 | 1,704 |
| Five, with no epoch until the end | 70 | 13,838 | 4,169 |
| Three, through 13 epochs | 100 | 19,297 | 3,559 |

Both releases folded the same hashes, and the race detector found nothing. With 48 kB, two requests to compact had no answer in their 12 s, and the epoch came later.

Eight fallen claims had no rival that the checker knew, and were traced by hand. Seven lost to [a hold that had expired](bugs/unreleased-lease-ousts-every-later-hold.md). The eighth overlapped a hold that was both listed as `spent` and sent, which the rules allow.

The checker was wrong three times, and was changed. Each is documented behaviour that may surprise a user:

- A hold and its release in a row count as one claim, which holds nothing. Two of those may overlap with no entry. If one loses, its entry is a bare delete, whose retry would end another's hold. So the overlap of released holds is checked only where they had a witness, or were seen to be final.
- A renewal in a batch falls to a takeover that had missed it, even one made after the renewed deadline. An earlier takeover that had seen the renewal falls with it.
- In format 10, a claim falls with such a joined hold and release before it.

| A depot returns to two others | Return | Slowest live claim | Restart before it |
|---|--:|--:|--:|
| 100,000 held claims, a quarter of them contested, and 1,000 holds of one lock on each side | 5.6 s | 0.04 s | 1.5 s |
| Twice the claims and 4,000 holds, after an epoch, with a kill and a compaction meanwhile | 23 s | 0.18 s | 3.1 s |
| 3,000 renewals in batches, against 443 takeovers | 1.1 s | 0.05 s | |
| 3,000 batches on one counter, against a plain delete of it | 0.7 s | 0.03 s | |
| 1,500 bookings of one slot on each side | 0.3 s | 0.02 s | |

In the first two, the slowest claim is that at a depot which stayed. A plain delete of the busy key and a new claim on it then took up to 0.46 s each, and held a claim on another key up for 0.42 s. These are single runs on a busy machine.

## Where features meet

| Tried | Result |
|---|---|
| A rule tightened 14 times in two runs, at three depots, a leaf, a leaf with urgent keys and a partial leaf, on links of 1.5 Mbit/s. Cuts, kills, a wiped disk, a restore with unshared writes, and urgent prefixes taken away and given back | In 3,510 looks, no site had left `waiting_for` before its earlier writes showed |
| 1,489 sales and deliveries with a floor, through those faults, and in a second run through four moves of the zone | The stock was never negative, and equalled the orders that were granted |
| Retries, claims through leaves, `create_only` with a `ttl`, and floors beside 0.4.0 | As documented |
| A site goes back to 0.4.0 | [The rule is settled too soon](bugs/rule-does-not-wait-for-a-site-that-went-back-a-release.md) |
| Sorts, totals and violations between two equal scans, at depots and leaves, while claims fell, documents expired and nodes rejoined | 1,931 comparisons, all equal |

An earlier run with rules gave no verdict, since the checker had not counted one write whose outcome was unknown. The Python client adds 10 s to `Tideline-First-Sent`, so a repeat gets `keys_lost` at a disk that is younger than that.

## What is left

Timing one lock found that it [was read whole at each hold](bugs/lock-is-read-whole-after-two-claims-in-a-millisecond.md), which is fixed. It was [also read whole in the background](bugs/each-release-of-a-busy-lock-rereads-its-history.md), which was new since 0.4.0, and is fixed too.

Not covered: homecomings, which need 16 depots; wrong clocks; damaged or full disks; locks at leaves or by Redis; retries and discards of lost holds under load; millions of undecided claims; and sorts whose pages span an epoch.
