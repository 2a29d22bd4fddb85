# The value of a late grant stays in every new backup for good, though its entry was discarded and its document deleted

**Status:** fixed

**Rank:** 2, security

**Exposed:** It takes a rare combination. After a take-over, a late grant's value stays in every new backup, under a hidden key, though its entry was discarded and its document deleted.

**Found by:** a model testing access and erasure on real nodes, at f4a07a2b. The kind and rank are model-labelled.

## How it showed

Promise: A9, docs/security.md#what-stays-on-disk. A deleted value is in no new backup two epochs after its last use. For a listed
  one: "Discard the entry, and the two steps begin."
What a user does: a home is cut off with one other depot, edits a document of its zone, and is lost. It is removed, and its zone
  taken over. The other depot returns with the late grant, which is quarantined. The operator discards that, and deletes the document.
Expected: five epochs on, a new backup lacks the value. Got: it is still there, and no request can list or remove it.

Control: the other depot returns before the take-over, so the grant is not late.
Shown in 6 of 6 runs.

## The cause

the successor deletes the old term's grants (internal/replica/home/survey.go, surveyZone, DeleteSystem). The late edit races
  that delete, so it is quarantined under the swarm's own key, \xffzone/NAME/TERM/KEY, which no list shows. surveyZone passes over an
  outdated grant whose Doc is nil, and noteQuarantine looks only at clients' keys, so nothing ever discards that entry.

## The fix

Once the copy's quarantine lists a late grant, the home discards what is held back under the other term's key (`replica/home/late.go`). It does so too for those that an older release left.

## The test

`TestADiscardedLateGrantLeavesNoTrace` in `lab/zonesim`.
`lab/bugs/testdata/late-grant-stays-in-backups-for-good` stages it on real nodes.
