# One machine with no credential could keep every new peer out of a node

**Status:** fixed

**Rank:** 3, security

**Exposed:** It took someone who can reach the peer port.

## How it showed

After 512 silent connections from one address, a real peer's handshake waited until their 15 s had run out. The stranger could renew them for ever.

## The cause

Handshakes had 512 slots, which went to whoever came first, and later callers waited in the kernel's backlog.

## The fix

When the slots are full, the address that has most loses its newest one to a caller from an address that has fewer. Other callers are hung up on at once. An IPv6 site counts as one address.

## What it cost

When over 512 depots dial one hub at the same moment, some are hung up on and dial again, where they used to wait. Strangers at 512 addresses, or at a peer's own, can still keep it out, as a flood could.

## The test

`TestAStrangerWhoHoldsEveryHandshakeGivesWayToAPeer` in `internal/daemon/transport`.
