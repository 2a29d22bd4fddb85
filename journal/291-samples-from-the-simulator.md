# Samples from the simulator

**Status:** a record of runs on earlier builds.

**Summary:** CI's seeds are no fair sample, since we mend what they show. Of fresh ones, about one history in 1,000 failed. Every planted bug was caught within 305 histories.

## Fresh seeds

The samples are small, so the rates are rough.

| | First seed | Played | Failed |
|---|--:|--:|--:|
| histories, at `670b5e9` | 94000000 | 1,000 | 1 |
| histories with deadlines, at `a041b65` | 91000000 | 400 | 1 |
| tales | 500000000 | 16,000 | 1 |
| tales with deadlines | 500000000 | 16,000 | 3 |
| tales of retries, without deadlines | 500000000 | 4,000 | 0 |
| tales of retries, with deadlines | 500000000 | 4,000 | 2 |
| variations on the tales that once failed | 2000000 | 100,000 | 7 |

```sh
go test ./lab/sim -run 'TestTales(With|Of|$)' -timeout 0 -seed 500000000 -tales 16000     # about 7 minutes on four cores
go test ./lab/sim -run TestMutatedTales -mutate '*' -seed 2000000 -tales 100000           # about 90 s
```

One of those tales lost a value and one gave a wrong reason, and [both are mended](145-leads-in-the-merge.md).
The rest were of [known kinds](../lab/sim/README.md#failures-that-are-known).

## Planted bugs

Each patch in `lab/sim/testdata/planted` is one bug, and a test requires that it applies. This is how many histories, from seed 1, it took to catch each at `5c54f17`, or when its patch was last mended if it has a star.
A bug in the merge is first tried on 5,000 *tales*, which are short random runs of the merge alone.

| Bug | Histories | Caught as |
|---|---|---|
| A write is acknowledged without waiting for its fsyncs | 1 | damage on a disk that has none |
| A depot answers for a document without the stranded write to it | 51 | a read without an own write |
| A node that is still joining counts toward a majority | 305 | an empty disk that serves an old epoch |
| A swap carries over only this node's own changes | 1 | a read unlike the model |
| A hole is filled before the members have been asked | 31* | a write given up that a peer holds |
| A fold drops a removal whose target has yet to arrive | a tale | a replaced value that comes back |
| A restarted voter ignores its record | 92 | two successors |
| Receipts in the log are not recovered | 5 | a repeat taken afresh |
| A restarted node counts only its new writes as unshared | 1 | a wrong count of unshared writes |
| An empty disk catches up with any neighbour, whether or not that one has heard from a majority | 75 | an empty disk that serves an old epoch |
| A region that returns is fresh for being level with itself | 6* | a fresh answer without what the swarm had |
| Answers never admit to being stale | 1 | a fresh answer out of touch |
| A run or table drops values that another writer deleted | a tale | a fold that changes a document |
| A swap keeps in the overlay what the new snapshot holds already | 2 | a panic |
| Damage to synced records is taken for a torn tail | 35* | a lost write |
| A loss of acknowledged writes raises no lasting alarm | 51 | a wrong count of lost writes |
| Watchers are not told when a rejoin changes everything | 21 | a silent gap in a watch |
| A log segment's name is not made durable | 4 | damage on a disk that has none |
| Small files are renamed into place unsynced | 1 | damage on a disk that has none |
| A fetched range is not checked against the manifest | 105 | damage on a disk that has none |
| A snapshot's index is listed unsynced | 1 | damage on a disk that has none |
| A node's own writes are not restored after damage to the overlay. It duly reports them as LOST | 17 | a false alarm |
| A write is acknowledged when only one file holds it | 1* | damage on a disk that has none |
| An accepted candidate is deleted with the old epochs | 52 | a swarm that cannot compact |
| A bare majority is a quorum, however many have restarted | 118* | two successors |
| A depot that was away leads a homecoming as if it were current | 135* | a cut without what the swarm had shared |
| A fold leaves timestamps from a wrong clock as they are | a tale* | a write listed without a cause |
| A claim stands although one that it built on has fallen | a tale | a write listed without a cause |
| A set does not take away the increments that it saw | a tale | a write listed without a cause |
| A put writes the fields that it leaves unchanged | a tale | an edit that outlives a delete |
| A batch with a condition does not defend the plain creation that it edits | a tale | a write listed without a cause |
| The replay forgets the claims that the snapshot holds | a tale* | two rival claims that stand |
| A batch does not wait for the creation of a document that it edits | a tale | a write that is silently lost |
| A depot withdraws a beaten value without listing it | a tale | a tale that fails |
