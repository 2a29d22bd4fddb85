# 390. A leaf and a revocation

**Status:** built.

**Summary:** An upstream tells a leaf of removals and revocations before anything else. The leaf notes on disk which certificates have fed it. If one of those is shut out, it hands back nothing, and drops what the swarm lacks.

## The problem

A stolen depot, revoked everywhere, got a new admin token into the swarm in 10 s. It fed a leaf, and the leaf handed that back to its next upstream, as it would the writes of a depot that had lost its disk.

## Options

| Option | Why not, or why |
|---|---|
| A depot that knows of its revocation turns its leaves away | Built, but not enough: a thief need only keep it from hearing |
| The upstream refuses the writers of a revoked name | It cannot tell what a leaf hands back from the leaf's own earlier writers, which must land after a renewal or a new name. And no writer says under which certificate it ran, so one routine renewal would end that depot's hand-back for good |
| The revocation records a cut, and every node lists what lies beyond | It would also cover a cut-off depot that passes changes on. But it changes verdicts, and would list a renewed depot's honest backlog. Built only for tokens |
| The leaf goes by who fed it | Chosen. It needs no format, and holds whatever writers the stolen depot names |

## How

A source is saved before the first part from it is applied. It is forgotten once a current upstream says that it has all that the leaf holds, which takes up to 8 s on a new link.
A run is the net effect of many changes and cannot be cut, so a leaf with a barred source cannot pick out that source's part. It drops its overlay as after damage, and keeps its own changes.

## What a tester then broke

The first version always dropped. That lost a grant which the leaf had acknowledged, and a former lane's write, and left an edit without its document. To lose nothing comes first. So the leaf now looks through those changes, and hands them all back if any is a grant, has its own name, or lies under one of its edits or claims.
A thief who is a home, or whose document the ship edits, therefore still got documents in, though no token. That has since been [narrowed](bugs/revoked-depots-documents-get-in-through-a-leaf-that-edits-one.md) to grants which the leaf has acknowledged.
The first version also kept every removal for ever, even one that the swarm never got.

## Tokens

A token is what lets a thief stay, so those are judged by a cut, as they are read. Each names the node and the certificate that made it. A removal or a revocation records a clock that covers the tokens which its node had from that issuer, and a token must lie within every such cut.
The cuts are not joined, or the thief could revoke its own certificate with a wider one. No hash or verdict changes. An honest token that had not reached the revoking node is void too, and must be made again.

## What it costs

- The last writes of a depot that lost its disk, and was then removed or revoked before its leaf had handed them back, are dropped. They were on no other depot, and nothing tells them from a thief's.
- The leaf answers `repairing` while it fetches the overlay again. That happens only if it does hold changes that the swarm lacks.
- 16 bytes for each link, 34 for each revoked certificate once, and two small files written at each change of upstream. Nothing on a depot's write, merge or rejoin path changes. These are counted, not timed.
- An upstream of protocol 10 sends no bans, so its leaves hear of them with their next update, as before.
