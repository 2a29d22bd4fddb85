# `tideline verify` called a folder sound although its superseded values were destroyed

**Status:** fixed

**Rank:** 3, broken promise

**Exposed:** It happened with any damage to the superseded values, the indexes or the change feeds.

## How it showed
With both copies zeroed, `verify` exited with 0. The alarm at the next start said that the values were restored.

## The cause
The command knew only the store's own files.

## The fix
It now reads both local databases and the second file, and reports them as `superseded` and `derived`. The alarm says so when both files were damaged. Damage that was wrapped together with a second error had not been recognised either, and now is.

## What it cost
`verify` reads those files too.

## The test
`TestInspectingFindsAListThatWillNotOpen` and `TestRotInEitherFileIsFoundWithoutARead`, in `internal/daemon/superseded`.

The lists have since been [replaced](../135-segments-for-values-kept-aside.md), and the tests of their old workings went with them. The nearest now is `TestVerifyFindsAShortSegmentAndABadRecordOfTheTime`.
