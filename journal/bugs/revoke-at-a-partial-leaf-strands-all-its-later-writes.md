# A partial leaf takes the revocation of its own old certificate, and from then on none of its writes can ever leave

**Status:** fixed

**Rank:** 1, lost data

**Exposed:** It takes only plain use. `members revoke` of its own old certificate, run at a partial leaf, is taken instead of refused with 403; every upstream then refuses the leaf for good, its later acknowledged writes can never leave its disk, and the revocation never spreads.

**Found by:** a model testing leaves on real nodes, at f4a07a2b. The kind and rank are model-labelled.

## How it showed

Promises: PL5 (docs/partial-leaves.md#what-clients-see: "changes to members" get 403 outside_share), L2 (its own writes leave at
once) and D2.

What a user does: follows docs/runbooks/new-ship.md#change-its-prefixes, but runs its last line, tideline members revoke cora OLD,
at the ship, as it did the line before. Clients go on writing there.

Expected: 403, as for any other member's name, and the ship goes on.
Got: "it is done at this depot ... It spreads once this depot is in touch". It never does, so the old certificate stays good. Every
upstream ends the link, and the ship is offline for good. Its later writes get 200 and reach no depot. Neither a restart nor a
certificate with the old prefixes, which the alarm advises, helps. It cannot be backed up, so only an empty folder brings it back.

## The cause

internal/storage/extract/access.go, Holder.CheckWrite, allows any write to the leaf's own listing, in the belief that "only
its own reports of losses come here". Front.Revoke comes there too. The upstream's guard (guard.go, reportsLoss) allows only
/losses, and refuses that change, and so all after it.

Seen in 3 runs of 3. With --control the revocation is made at a depot.

## The fix

The front refuses every change to the roster or the settings at a partial leaf, with 403. So `token revoke` there no longer answers 404 either.
A leaf that is stranded already is freed by making the same revocation at a depot: an upstream takes a row that only repeats what the listing says.

## The test

`TestAPartialLeafRefusesARevocationOfItsOwn` in `lab/leafsim`. `TestUpstreamTakesOnlyWhatTheShareAllows` in `internal/storage/extract`.
`lab/bugs/testdata/revoke-at-a-partial-leaf-strands-all-its-later-writes` stages it on real nodes.
