# A leaf removes depots for good with `members remove --force`, though a leaf must refuse `members remove`

**Status:** fixed

**Rank:** 1, security

**Exposed:** It takes only plain use. `members remove --force` at a leaf with a --leaf certificate is not refused with 400 as documented, and shuts the depot out for good.

**Found by:** a model testing access and erasure on real nodes, at f4a07a2b. The kind and rank are model-labelled.

## How it showed

Promise: docs/leaves.md#what-differs-from-a-full-node: "`compact`, `members remove`: Refused with 400. Run them at a full node."
  docs/security.md#what-is-trusted gives the power to remove members to depots, and a --leaf certificate is never a depot's (PL3).
What a user does: at a ship that was enrolled with --leaf, runs `tideline members remove NAME --force` for a depot.
Expected: a refusal. Got: exit 0, and the swarm shuts that depot out for good, so that it refuses its clients' writes.
  `--unlisted` is let through too.

Control: no --force.
Shown in 3 of 3 runs.

## The cause

internal/daemon/node/node.go, Node.RemoveMember, sends a forced removal straight to Front.RemoveMember, and so past the
  refusal in internal/replica/members.go, Replica.RemoveMember. The upstream guards only a partial leaf's changes (upstream.guard).

## The fix

The refusal is now in `Front.CheckMayRemove`, which every kind of removal calls. No upstream checks a full leaf's changes, and docs/security.md now says so. It costs nothing.

## The test

`TestALeafRemovesNobody` in `lab/leafsim`.
`lab/bugs/testdata/leaf-removes-a-depot-with-force` stages it on real nodes.
