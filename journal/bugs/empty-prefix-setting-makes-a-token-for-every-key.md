# `token new` with `prefix = []` in its settings makes a token for every key

**Status:** fixed

**Rank:** 1, security

**Exposed:** It takes only plain use.

**Found by:** a model testing clients and connectors on real nodes, at f4a07a2b. The kind and rank are model-labelled.

## How it showed

Promises: Z3, an empty `prefixes` gets 400 and is not silently ignored [docs/formats/rules-api.md#operators-requests],
and G12, a bad setting stops the command before it does anything.

What a user does: fills the settings from a template, whose list of prefixes comes out empty.
Expected: a refusal, as the API gives to "prefixes": [].
Got: exit 0, and a write token with no limit. `write-prefix = []` likewise lets it write all that it reads.

With --control the list names one prefix.

## The cause

internal/cli/config.go, readConfig makes nothing of an empty list, so the flag counts as left out.

## The fix

An empty `prefix`, `write-prefix` or `read` is refused, from a file or a variable, since to leave those out allows every key. So is an empty list for a setting that takes one value, such as the `prefix` of a bulk discard.

## The test

`TestAnEmptyListOfPrefixesMakesNoToken`, in `internal/cli`.
`lab/bugs/testdata/empty-prefix-setting-makes-a-token-for-every-key` stages it on real nodes.
