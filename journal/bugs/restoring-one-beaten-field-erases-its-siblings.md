# Restoring one superseded member of an object erased the object's other superseded members

**Status:** fixed

**Rank:** 2, lost data

**Exposed:** It could happen if one depot edited several members of an object that another replaced with a plain value, and an operator restored them.

## How it showed

Two values were listed as lost. Retrying the first got 200 and the second 404, and the second was then listed nowhere.

## The cause

A value is restored by a patch. Where a plain value has beaten its object, the patch makes the object anew, and so removes the members that were conflicts there.

## The fix

Those members are written in the same patch, the latest of each. If one is `null`, which a patch cannot write, the request is refused and nothing changes.

A review undid a part of the fix, and saw the test fail. It tried no variants.

## What it cost

Restoring one such member restores its siblings too, and their ids then answer 404. Each restore reads its document once more.

## The test

`TestRestoringOneMemberOfABeatenObjectKeepsTheOthers` in `internal/daemon/superseded`.
