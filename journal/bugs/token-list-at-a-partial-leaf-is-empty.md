# `token list` at a partial leaf says that there are none, though the swarm has tokens

**Status:** fixed

**Rank:** 2, wrong answer

**Exposed:** It takes only asking at a partial leaf. An operator who looks there for a thief's tokens finds none. Ask at a depot.

**Found by:** a model trying, on real nodes, the gaps that fixes had left. The kind and rank are model-labelled.

## How it showed

A depot made an admin token. At a partial leaf that had a later write of that depot's, `tideline token list` printed `None.` and exited 0, and `GET /v1/tokens` answered 200 with an empty list. It showed in 2 of 2 runs.

## The cause

By reading: a partial leaf holds no swarm-wide tokens, and `Server.tokens` (`internal/server/httpapi/tokens.go`) lists what the node holds.

## The fix

It answers 403 `outside_share`, as for a change to a token.

## The test

`e2e/partial_test.go` has the request among those that a partial leaf refuses.
`lab/bugs/testdata/token-list-at-a-partial-leaf-is-empty` stages it on real nodes. With `--control` the leaf holds every key, and lists the token.
