# 680. Defaults that are safe

**Status:** in use.

**Summary:** Six defaults did harm with at most a warning. Each now refuses, or does the safe thing. Two bugs of the tools went with them.

| What happened | Now | What lost, and why |
|---|---|---|
| A node served tokens beyond loopback in the clear, after one warning. The client sent an admin's token to any `http://` address | Both refuse, and the client follows no redirect from `https` to `http` with its token. One flag waives it at either end | Trusting private address ranges: a depot's yard network is just where others listen |
| The package served loopback with no tokens, so the user `nobody` could fetch a backup | It makes a file of tokens, and keeps an admin's for root | Setting it in the service's environment. That would reach upgraded machines too, but a variable wins over the settings file, so it would hide the tokens of a depot that keeps them elsewhere |
| The sink's SQLite file could be read by all | The command sets its umask | Making the file first: a name such as `:memory:` is no file |
| Superseded values went after 30 days unannounced | The alarm `list_ageing` is up for the last quarter of any value's time, and plain `quarantine` says where those values are | Going by the catalog alone, which is free. It has only the longest time in each segment, and merged segments mix ages |
| Free space was counted in `Bsize`, which NFS and virtiofs make up to 256 times the unit | It is counted in `Frsize` | |
| A container with a quota of one core took the machine's cores for its own, for its memory and its share of a homecoming | It goes by the quota | The runtime's own count, which is never under two |

A swarm that races all the time has `list_ageing` from its 23rd day on, unless somebody discards the values. That is true, and it is what the alarm is for.

## A file that is cut short

`import` took a row with too few cells for a record, so a broken download replaced a whole document with part of one, and psql's `(2 rows)` became a key.
We first refused every short row. An existing test showed why not: some spreadsheets leave out a row's last empty cells. So a short row is refused if it is a lone cell, or if the file stops in it.

A file that stops within the last cell of a full row looks just like a whole one with no final line end, which spreadsheets also write. `import` takes it, and names that document.

## A large body that waits

A node stopped reading a large body for as long as it waited for memory. Linux counts bytes behind a closed window against `TCP_USER_TIMEOUT`, so after 25 s the Go client called the node dead.
The client could have lifted its timeout while the window was closed, but the wait would still have had no end. The node now answers 503 after 15 s, as the manual says of every wait, and reads the rest of the body first so that the answer arrives.
Two tests had asserted that a body may wait for hours. One now asserts the bound, and that nothing is written; the other only has shorter writes.
