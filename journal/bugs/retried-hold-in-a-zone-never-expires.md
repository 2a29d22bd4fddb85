# A zone's late grant is quarantined without its ttl, so its retry makes a hold that never expires

**Status:** fixed

**Rank:** 2, wrong answer

**Exposed:** It takes a rare combination. A late grant is quarantined without its ttl, so its retry makes a hold with no deadline.

**Found by:** a model testing homes on real nodes, at f4a07a2b. The kind and rank are model-labelled.

## How it showed

Promise: docs/formats/rules-api.md#retrying-an-entry: "If a write asked for a time to live, the entry has that as ttl. A retry gives it to a document
that it creates." H14 says that a late grant is quarantined, and that its retry goes through the home.

What a user does: a home that is cut off grants a crane with ?ttl=10m, while its zone is taken over. The grant turns up and is quarantined.
The crane is free, so the operator retries the entry, as the alarm suggests.
Expected: the entry has "ttl", and the crane is held for ten minutes.
Got: the entry has no "ttl", and the crane is held for good. In the control the hold is granted before the cut, and keeps its deadline.

## The cause

the entry is made from the copy under the client's key, and internal/replica/home/edit.go, edit.copy, writes that without the deadline. The old
term's grant has it, but survey.go, surveyZone, deletes that. So internal/daemon/node/homes.go, retryAtHome, finds entry.TTL empty.

Shown in 3 runs of 3.

## The fix

A term now records which changes it began with, and the home knows a late grant by the change that made it, under the other term's key (`replica/home/late.go`). It notes the grant's `ttl` beside the copy, and every node gives the entry that. The note goes when the key's entries are settled.
An entry that the merge lists by itself, because the late grant raced a delete, has no `ttl` until the home's next survey, about a second later. A new term also keeps each hold's own `ttl`, where it stored the time that was left.

## The test

`TestALateGrantIsListedWholeThoughTheSuccessorGrantedTheSame` and `TestAHoldKeepsItsTTLInANewTerm` in `lab/zonesim`.
`lab/bugs/testdata/retried-hold-in-a-zone-never-expires` stages it on real nodes.
