# An upstream goes on giving a cut-off leaf's view the age that the leaf last reported

**Status:** fixed

**Rank:** 3, wrong answer

**Exposed:** `tideline leaves` and the console, for the two minutes after a leaf's link goes silent.

**Found by:** a model testing the console, at f4a07a2b. The kind and rank are model-labelled.

## How it showed

The view of a leaf that had been cut off stayed a moment old.

## The cause

`Server.Leaves` in `internal/protocol/leaf` gave the age in the last want.

## The fix

It adds the time since that want, unless the leaf lacks nothing and its next want is not yet overdue.

## The test

`TestAnUpstreamSeesACutOffLeafsViewGrowOld` in `lab/leafsim`.
