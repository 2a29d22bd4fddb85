# Nothing begins again

**Status:** in use. A backlog whose bytes have changed is still sent again, once.

**Summary:** what has come of any transfer is saved in one file, blocks are resumed by their piece's checksum, and a source keeps the pieces that a fetcher was in the middle of. Before, a restart or an epoch in each outage could keep a transfer from ever ending.

## The problem

[Journal 671](671-outages-and-shared-links.md) kept transfers through outages, in memory. [An outside test](690-an-outside-test.md) then found a fetch that never ended when an epoch came in each outage, and no cause.

The cause: 3 MB of neighbouring keys are one range, and so one piece. A source let go of the old snapshot a minute after its fetcher's link failed. The fetcher then turned to the new epoch, and dropped the piece.

## Options

| For a restart | For and against |
|---|---|
| Each protocol saves its own | Five formats, and five lifetimes to get right |
| Protocols tell a store of each block | Work on the fast path, and a transfer that ends in a way we forgot stays for good |
| **The store asks them, every 2.5 s** | Chosen. What nobody lists is gone, and a transfer that ends between two looks never touches the disk |
| The sender saves its packed run too | It would spare the one repeat that is left. But a repair may give a write up, and an old run could then bring it back at some depots. Not built |

| For an epoch | For and against |
|---|---|
| Sources keep the snapshot for hours | Up to a snapshot's disk for each ship at sea, and deleted documents would stay that long |
| Smaller ranges | A new format, and one document may still be minutes of a link |
| **Resume by checksum** | Chosen, but not enough: one write to the range changes all its bytes |
| **Sources keep only the begun pieces,** in memory, and the fetcher finishes them first | Chosen. The range is then its base for the new epoch's. It dials its former sources, which in a large swarm are no longer its neighbours |

## Measured

In the simulator, 1.9 MB cross 256 kbit/s in spells of 20 s. `repeat_test.go` allows a tenth more, and for each outage 4 s of the link, or 7 s with a restart. It tries a difference, a run each way and a hand-in, with either end restarted, and a difference with an epoch that changes its range in each outage. All end within that.

## What the test found on the way

- **A restart and an epoch together** still never ended: no source had the old manifest. So that is saved too, and the fetch goes back to it. Its epoch is never adopted, since it may have been a candidate that lost.
- **A hand-in started again at random.** Each restart adds a writer, whose small run went first if its id was lower, and the taker dropped what it had kept. The begun run now goes first. A giver also looks for the neighbour that has most.
- **A fetch turned to a newer epoch after 46 s of 80,** just as a range was verified, and its depot then showed nothing new for minutes. One that has lasted 30 s and is over half done is now finished.
- **A verified range was recorded only with the next one,** which may be minutes away.
- **A depot with 15 neighbours asked them for 900 kB at once,** 28 s of its link, and its new links then starved. With no known rate, requests now start at 128 kB in all, and each block pays for two.
- **Beside a fetch, a hand-in got a sixth of the uplink:** 110 kB a spell, against 490 kB once the downlink's rate was known. Its receipts waited behind the fetch.

## What is left

- A sender that has written more, and restarts, packs other bytes. Its old writer has then stopped, so that happens once.
- A piece that has taken under 8 s is not finished for an old epoch. At 2 s, a fast link finished a whole snapshot that the next epoch rewrote, and a disk with room for one was then stuck. So a changed range still begins again if no spell of the link lasts that long, and each outage has an epoch.
- Kept pieces do not outlast their source's restart, nor a fetcher's list of former sources its own. A range that has changed then begins again.
