# A floor on a zone's counter

**Status:** in use.

**Summary:** an increment in a zone may carry `min`, and the home refuses it if a counter would end below that. A depot 600 ms from a busy home now makes a sale in each round trip. With `If-Match` it made none in 17 tries.

## The problem

A stock of 10 became −6 with plain increments. A zone with `If-Match` never oversold, but a far depot's version was always out of date by the time that its write reached a home which sold twice a second.

## Options

| Option | For and against |
|---|---|
| Shares of the stock for each depot, in the merge | Works offline, but is a new kind of edit. A zone for each depot does the same, with [a transfer](../docs/homes.md#moving-stock-between-zones) |
| A [rule](760-rules.md) with `$gte` | It works at a home, but needs an admin, binds stocktakes too, and a home on 0.4.0 would ignore it |
| **A condition that the home judges** | No read comes first. What is replicated is a plain increment |

The floor travels inside the op, as `min=0 increment`. A new field would have made a home on 0.4.0 drop the request unanswered, and an old upstream re-encodes a partial leaf's requests, which would have lost it. An unknown op passes through the one, and is refused by the other with a 400.

## Results

| 300 in stock, and a round trip of 600 ms | Sold at the home | Elsewhere | In all |
|---|--:|---|--:|
| `lab/zonesim`: two depots with one till each | 118 | 91 and 91. The slowest answer took 604 ms | 300 |
| `e2e`: two depots and three leaves, with eight tills each | 14 | 87 and 87; 32, 48 and 32 | 300 |

`go test ./lab/zonesim -run - -bench Floor`, on a shared machine, cannot tell the check's cost from noise:

| Counters in the document | Without a floor | With |
|--:|---|---|
| 1 | 185, 221 µs | 194, 230 µs |
| 10,000 | 36, 65 ms | 39, 72 ms |
