# 351. An epoch's time and its cut

**Status:** in force.

**Summary:** Voters review a draft's time as they do its seats. If it would expire a document that they know to be renewed, the next draft keeps the parent's time.

## The problem

A proposer named its own clock as the cut, and the voters' present time as the epoch's. Promises overtake a backlog, so a depot that was back from 8 s away expired holds which the majority had renewed all along.

The rule wanted: no new draft expires a document before the renewed deadline that a majority held when its ballot opened.

## The options

Only the last was built.

- **Wait until the proposer has caught up.** It knows only its neighbours, and a fresh node may lag those by 15 s, which is longer than many leases. One thin link would also hold up every epoch.
- **Send the voters' clocks with their promises.** That is some 6 kB in each frame of gossip at 600 writers, and the proposer cannot tell which of the changes that it lacks are renewals.
- **Always put the time back by a margin.** No margin covers an outage.
- **Refuse to accept.** A proposal that one voter has accepted may have to be made again, so a refusal could stop compaction for good.
- **Review before the hash is named.** A majority that clears the draft shares a voter with any majority that held the renewal. The frames for that were there already, for seats.

## How a voter judges

It scans the layers that have changes beyond the cut, for an Expiry whose `earliest` is no later than the draft's time. That alone would object to nearly every epoch, since a renewal of some long lease is always on its way.
So for each such key it resolves the document at the cut, and objects only if that deadline has passed. If it cannot part its changes at the cut, it objects.

An objection is one bit, so the next draft cannot know how far to go back. It takes the parent's time, and the doubt covers the rest. Documents that are due then stay for one more epoch, and read as absent meanwhile.

## What it costs

- The review took 1.4 µs for each of 200,000 claims by 600 writers, all beyond the cut, beside 29.5 µs for the fold (`BenchmarkClaimsOf600Depots`, one run on a busy machine). It runs beside the fold.
- A disputed draft wastes a fold, and a ballot's timeout. A change of seats in that epoch is put off to the next, and a put over an expired key is not final until then.
- Old programs review only seats. So in formats 8 and 9, a proposer that no majority has cleared waits a second or so for objections, and then goes on. Upgraded voters are heard only through upgraded neighbours.

## A wrong turn

At first a voter checked the seats of every draft that it reviewed. It then objected to seats that had not changed, if a removal was under way, and `TestARemovalThatIsCutShortUnseatsNoVoter` counted a needless fold.
