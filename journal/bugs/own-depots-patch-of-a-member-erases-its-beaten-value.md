# A value that lost to an object is destroyed when its own depot patches a member of that object

**Status:** fixed

**Rank:** 2, lost data

**Exposed:** One depot had to replace an object with a value and lose to another's edit of its members, and then patch or put members itself.

**Found by:** a model testing the fixes to the merge on real nodes. The kind and rank are model-labelled.

## How it showed

A depot's text lost to a later edit of `cargo.tons`, and was a conflict. After that depot had patched `cargo.tons`, it was in no read or list.
It is what was left of [the same loss by an increment](own-depots-increment-of-a-member-erases-its-beaten-value.md). An increment also did it if it added to a member's member, or its clock was behind a value of that field.

## The cause

`editor.assertObject` writes an Object, which takes the slot of the same writer's value. No epoch moves a value that an object has beaten to its depot's list.

## The fix

The edit reports the value that it would displace (`crdt/write_displaced.go`). The store takes such a write out of the queue, puts the value on its depot's list of superseded values, and drafts the write again (`store/displaced.go`). If the list cannot be written, the write is refused.
A leaf keeps no list, so it quarantines the value as `recovered`. The write's own entries are as they were, so no format changes.

An edit of an object's members also used to take that field's values off the list, which would have undone this at the next patch. Now only a write of the field itself does.

## What failed on the way

[To write no Object failed](increment-of-a-member-erases-another-depots-value.md#what-failed-on-the-way): a delete that races both writes lists one entry for that writer, which cannot hold a value and members in one field. Nor would anything keep the field an object once a patch had removed its last member.
A second trial wrote none for just the patches that set the object's own members. It passed the saved tales and 1,500 drawn ones, but still lost the value to a removal, a put, a deeper patch, and a racing delete.

## What it cost

Such a write syncs a small segment and the list's catalog first, once for each beaten value. The value then counts as unshared until another depot has the list, though every depot had it before.
Among 600 writers of one member, a patch took 172 to 184 µs before and 171 to 178 after, and a put 169 to 183 and 166 to 184 (`BenchmarkWriteACrowdedDocument`, three runs each on a shared machine).

## The test

`TestAnEditOfMembersListsItsDepotsOwnBeatenValue` and the rest of `displaced_test.go`, in `internal/storage/store`. `lab/bugs/testdata/own-depots-patch-of-a-member-erases-its-beaten-value` stages it on real nodes.
