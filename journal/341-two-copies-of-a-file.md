# 341. Two copies of a file

**Status:** built for three of eight schemes. The other five keep their own rules.

**Summary:** `vfs.Pair` saves, loads and checks a small file of which either copy will do. The others get more from their second copy than a spare, each in another way. LevelDB holds nothing that cannot be rebuilt, once an upgrade is over.

## The problem

A review counted seven schemes that keep a file twice, and asked for one. There are now eight.

| File | The second copy is | If the two differ | If both are damaged |
|---|---|---|---|
| The time record | the same bytes | the first sound one counts | the node starts with none |
| A leaf's urgent prefixes | the same bytes | the same | the leaf does not start |
| Receipts | the same bytes | the one with the listed checksum counts | unknown idempotency keys are refused for ten minutes |
| The superblock | the same bytes, written later | the **older** counts if it is one save behind, since that save never ended | it is rebuilt from a third file |
| The log | only this node's writes | each says how far the other was durable, which tells damage from a crash | the sound records of both count |
| The own-writes log | the same records, in reverse | the sound records of both count | so damage at one offset takes different writes |
| Values set aside | the same bytes, at their own depot | the one with the right hash counts | pages are spliced until the hash fits |
| A lone depot's snapshot | the same bytes, made later | each is mended from the other, part by part | a part that is bad in both stops the mending |

## Options

**One type for all.** It would need a callback for each of those columns, and would itself be a loop over two names. One rule for all would instead give up recoveries that fault tests require. We built neither.

**Share what is the same.** The first two rows use `Pair.Save` and `Pair.Load`. Receipts use `Pair.Check`, both to load and to verify. They keep their own save, which stops at the first error, because the checkpoint fails then in any case. This is what was done. It saves no lines, but the next such file needs no loop of its own.

The delicate parts were already written once: replacing a file durably (`vfs.Replace`), a checksum that covers the name (`vfs.Save`), and reading past a bad sector (`vfs.ReadAll`).

## LevelDB

Two packages open it, through `daemon/localdb`. `derived` keeps indexes and change feeds there. The indexes' declarations are the swarm's, so deleting the tables costs a rebuild, and restarts the feeds.
`oldlist` reads the superseded values of `450e2491`, which cannot be rebuilt, and deletes the database once they are in segments. It alone uses `localdb.Salvage`, which must stay for as long as that release's folders open.
