# A leaked credential could not be revoked until its depot had joined

**Status:** fixed

**Rank:** 1, security

**Exposed:** It takes a credential that is copied before its depot has first reached the swarm.

## How it showed

Revoking it and removing its name both answered 404. The copy then joined, and read documents.

## The cause

Operators could amend only a listing that the roster had, and a depot entered the roster only by its own first write. But any name that the authority had signed was let in.

## The fix

A revocation may now name any depot. It holds for its serial number under every name, so a misspelt name does no harm.
Removing a name that has never joined needs `--unlisted`, or `?unlisted=true`. Letting `--force` do it was rejected: a misspelt name would then pass for the removal of a stolen depot.
A listing that its depot has never written is no member. It holds back no format, and nobody waits for its word on a lost write.

## What it cost

One more flag. A revocation under an unknown name answers 200, where it answered 404.

## The test

`TestACredentialIsShutOutBeforeItsDepotHasJoined` in `internal/daemon/node`.

## The review

The test passed without the fix. It asked again and again until it was refused, and a node that has run out of room for guests refuses everyone. It now wants another credential to be served meanwhile, fails without the fix, and passes with it.
The new kind of listing also [stranded a lone depot](revoking-an-unused-credential-strands-a-lone-depot.md).
