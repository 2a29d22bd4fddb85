# The Go client and the commands report a plain 401 for a write that was made

**Status:** fixed

**Rank:** 2, wrong answer

**Exposed:** It takes a rare combination.

**Found by:** a model testing clients and connectors on real nodes, at f4a07a2b. The kind and rank are model-labelled.

## How it showed

Promise: G2, a refusal below 500 means that nothing was written [client/client.go, package comment].

What happens: a node is killed after it has made a write and before it answers (here it waits for --copies), and it starts again
with a token file in which that token has been replaced.
Expected: the outcome is reported as unknown (exit 5).
Got: the repeat's refusal is passed on as it is (exit 6), so the application sends the increment again with its new token.

With --control the token stays.

## The cause

client/client.go, call. inDoubt is applied only to home_unreachable and home_closed.

## The fix

As for [a write that its home had granted](go-client-says-nothing-happened-of-a-granted-write.md).

## The test

`TestNoRefusalDeniesAnAttemptThatGotNoAnswer`, in `client`.
`lab/bugs/testdata/client-reports-a-refusal-for-a-write-that-was-made` stages it on real nodes.
