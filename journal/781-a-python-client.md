# A client for Python

2027-01-10

**Status:** in use. It is tested on Python 3.11 with urllib3 1.26.

**Summary:** it follows the Go client's rules for retries, and adds one error, `OutcomeUnknown`, so that every other error means that nothing was written.

| Question | Options | Choice |
|---|---|---|
| HTTP | `http.client` has no pool, and we would have had to find dead connections ourselves. `httpx` would add an `async` form, and six packages | urllib3, which has no dependencies. Its own retries and redirects are off: a repeat must say when it was first sent, and a write must not come back as a GET |
| Answers | Classes would drop members that a later node adds | Typed dictionaries, which are the API's JSON as it came |
| Numbers | `Decimal` everywhere could not be written back by `json` | Floats in documents, and `Decimal` in totals, whose sums are exact |
| `Tideline-First-Sent` | The Go client sets it once it has a connection. urllib3 takes the headers before it connects | Add the 10 s that a connection may take. So a repeat is also refused by a node that got an empty disk in the 10 s before the first attempt, which is safe |

Two of its tests lose a real node's answer in a proxy. In one of them the node also loses its disk, and the increment is reported as in doubt, and counts once.

**A wrong guess:** that an `ssl.SSLContext` was the natural way to name an authority. With one, urllib3 1.26 cannot connect to an IP address. The client takes a file.
