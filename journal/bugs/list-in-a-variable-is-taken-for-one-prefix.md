# TIDELINE_URGENT=order/,hold/ makes neither prefix urgent, and nothing says so

**Status:** fixed

**Rank:** 2, broken promise

**Exposed:** It takes only plain use.

**Found by:** a model testing clients and connectors on real nodes, at f4a07a2b. The kind and rank are model-labelled.

## How it showed

Promise: G12, and docs/cli.md#settings: every flag can come from a variable, where "lists are separated by commas".

Expected: two prefixes, as with the flag given twice.
Got: the one prefix "order/,hold/". The leaf is current with no alarm, and its urgent orders wait for the pace (here 10 minutes).
TIDELINE_PREFIX likewise makes a token that is good for neither. TIDELINE_WRITE_PREFIX, _READ, _WRITE and _TEXT are of the same kind.

With --control the flags are used.

## The cause

internal/cli/config.go, configure hands a variable whole to flags.Set. Only StringSlice flags split it, and these are StringArray.

## The fix

Every list in a variable is split at commas, as the documents say.

## The test

`TestAListInAVariableIsSplitAtCommas`, in `internal/cli`.
`lab/bugs/testdata/list-in-a-variable-is-taken-for-one-prefix` stages it on real nodes.
