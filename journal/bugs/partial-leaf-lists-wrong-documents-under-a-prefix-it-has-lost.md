# A partial leaf that has lost a prefix lists deleted documents, overwritten values and a false quarantine entry under it

**Status:** fixed

**Rank:** 1, wrong answer

**Exposed:** It takes only plain use. After losing a prefix by the runbook, a partial leaf's scan and feed show, as fresh, deleted documents and overwritten values under it, and its quarantine a false entry, until the next epoch.

**Found by:** a model testing leaves on real nodes, at f4a07a2b. The kind and rank are model-labelled.

## How it showed

It follows the runbook, with no fault.

Promises: PL4 ("It shows its keys just as its upstream did"), PL5 (lists have just its keys, and leaves with the same prefixes have
the same digest), and docs/runbooks/new-ship.md#change-its-prefixes (it "deletes those that it has lost").

What a user does: a ship puts port/2 and port/3, and patches port/1. A depot overwrites port/2 and deletes port/3, and the ship shows
that. The operator takes port/ from the ship, by the runbook.

Expected: its scan, feed and quarantine have nothing under port/.
Got: it is current, and with stale false its scan and its feed have the deleted port/3 again, and port/2 with its old value. Its
quarantine lists the patch of port/1, which stands at every depot. Its digest differs from that of a leaf with the same prefixes.
That lasts until the next epoch.

## The cause

the leaf's own changes stay in its store's overlay, while internal/storage/extract/apply.go, Holder.commit, drops all that
other writers did to those keys. internal/storage/extract/access.go, Holder.CheckRead, checks only a list's prefix, and nothing
filters its rows by the share.

Seen in 3 runs of 3. With --control an epoch comes between the writes and the change.

## The fix

Once the extract is of the new share, every view hides the overlay's entries for clients' keys outside it. So a scan, the feed, the quarantine and the digest all lose them by one rule. The hand-in reads the store's own overlay, and still sends them. It costs a partial leaf one search of its prefixes for each key that it reads.

## The test

`TestAPartialLeafListsNothingUnderAPrefixThatItHasLost` in `lab/leafsim`.
`lab/bugs/testdata/partial-leaf-lists-wrong-documents-under-a-prefix-it-has-lost` stages it on real nodes.
