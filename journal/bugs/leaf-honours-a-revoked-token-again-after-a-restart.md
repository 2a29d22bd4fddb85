# A leaf that has already refused a revoked token accepts it again, if it restarts with no link

**Status:** fixed

**Rank:** 1, security

**Exposed:** It takes an ordinary fault. A leaf keeps a token's revocation only in memory until its next update, so after a restart with no link the token that it had been refusing reads and writes again, and those writes spread.

**Found by:** a model testing access and erasure on real nodes, at f4a07a2b. The kind and rank are model-labelled.

## How it showed

Promises: L14 (docs/leaves.md#what-differs-from-a-full-node: "A revocation reaches a linked leaf within seconds") and A6. The
exception in docs/cli.md#tokens-and-tls is for a node that was cut off at the revocation. This one had heard of it.

What a user does: a ship runs with --pace 10m and --require-tokens. An admin revokes a token, and sees that the ship answers it
with 401. The ship loses its link, and is restarted.

Expected: 401.
Got: 200, to reads and writes, for as long as it is at sea. What the token wrote then spreads to every depot.

## The cause

internal/replica/front/tokens.go, Front.NoteRevoked, keeps what the upstream said only in memory, and
internal/replica/revoked, Check.takeAnswer, does not bring the next update forward. So the revocation is on the leaf's disk only
after its pace (up to 24 h), or next month if its budget is spent.

Seen in 3 runs of 3. With --control the ship loses its link, and is not restarted.

## The fix

What a node is told goes into `revoked.Record`, which is kept in two small files and read at each start. A depot that takes no changes had the same fault, and uses the same record. It costs those two files for each answer that names a token.

## The test

`TestALeafKeepsARevocationThatItsCutOffUpstreamMade` in `lab/leafsim`.
`lab/bugs/testdata/leaf-honours-a-revoked-token-again-after-a-restart` stages it on real nodes.
