# An import that has replaced documents ends with "Nothing was changed"

**Status:** fixed

**Rank:** 1, wrong answer

**Exposed:** It takes only plain use.

**Found by:** a model testing clients and connectors on real nodes, at f4a07a2b. The kind and rank are model-labelled.

## How it showed

Promise: home_closed and home_unreachable mean that nothing happened [docs/api.md#errors], which the command repeats of its whole run (G10).

What a user does: imports a file with keys of two zones, of which the second has not been opened, or is out of touch.
Expected: no such words, or else no change.
Got: the first zone's document is overwritten, and the advice under the error is "Nothing was changed".

With --control both zones are open.

## The cause

internal/cli/exit.go, explain gives the advice for one request to a command that has made several.

## The fix

The advice speaks only of the last request. The line above it says how many documents were written.

## The test

The reproduction is the only test.
`lab/bugs/testdata/import-says-nothing-was-changed-after-it-has-overwritten` stages it on real nodes.
