# A value that lost to an object is destroyed when its own depot patches a member of that object

**Status:** open

**Rank:** 2, lost data

**Exposed:** One depot must replace an object with a value and lose to another's edit of its members, and then patch or put members itself. Read the document's `conflicts` there first.

**Found by:** a model testing the fixes to the merge on real nodes. The kind and rank are model-labelled.

## How it showed

A depot's text lost to a later edit of `cargo.tons`, and was a conflict. After that depot had patched `cargo.tons`, it was in no read or list.
It is what is left of [the same loss by an increment](own-depots-increment-of-a-member-erases-its-beaten-value.md). An increment still does it if it adds to a member's member, or its clock is behind a value of that field.

## The cause

`editor.assertObject` writes an Object, which takes the slot of the same writer's value. No epoch moves a value that an object has beaten to its depot's list.

## What was tried

[To write no Object failed](increment-of-a-member-erases-another-depots-value.md#what-failed-on-the-way): a delete that races both writes lists one entry for that writer, which cannot hold a value and members in one field. Nor would anything keep the field an object once a patch had removed its last member.

[A patch](../patches/own-depots-patch-of-a-member-erases-its-beaten-value.patch) tries that again, for just the patches that set the object's own members. It passes the reproduction, the saved tales and 1,500 drawn ones.
But the value is still lost to a patch that removes a member, and to a delete that races both writes, whose entry lists only the members. Puts and deeper patches are left as they were. It has not met retries, deadlines or the simulator's histories, so it was not kept.

The write could first put the value on its depot's list of superseded values. The store lists only in a pass of its own, so that needs a new step on the write path, which has not been built.

## The test

`lab/bugs/testdata/own-depots-patch-of-a-member-erases-its-beaten-value` is expected to fail.
