# 610. Why the scenario `deadlines` kept failing

**Status:** a record. The judge and one bug of the merge are mended, and three bugs stay open.

**Summary:** Four things broke the check from outside. Two were false alarms. The other two come from one Touch speaking for all of its writer's earlier writes, and lose nothing.

## Finding them

CI had shown one breach of P50, and an earlier run one of P1 and P42. Both records were gone. We looped the scenario with CI's seed, and 49 runs in a row passed. A run costs 24 s of processor time.

So we played the clients' moves against the simulator's reference instead, with no nodes: 10 to 30 writes to two to four keys, with random delays, cuts and epochs.
Each such race was written down as a record, judged by the check's own rules for shared keys, and shrunk if it broke one. A race of `bookings` costs under 50 ms, and 1 in 1,600 broke a rule. Each shrank to seven steps or fewer.
Our first guess from CI's text, that a deadline does not name values which a claim has removed, was wrong: it does.

| Breach | Of 25,336 races | Whose fault | What we did |
|---|--:|---|---|
| P50: a claim found the document expired, for want of a renewal | 8 | The judge's. All of the document is then listed, as the rules say | It allows that history, and `races_test.go` holds it to the nearest others |
| P50: a depot wrote again under a renewal that then lost. This fits CI's text | 4 | [An open bug](bugs/longer-deadline-gets-a-due-write-listed.md), by a new way in | A second reproduction, and its cause in `known.go` |
| P1 with P42 or P59: a write raced a deadline, and was hidden while its depot wrote again | 4 | [A new bug](bugs/hidden-write-that-raced-a-deadline-lapses.md). The value is listed as lapsed | Filed, and in `known.go` only where the record has the value among the lapsed |
| P54: a retry of two claims in a row, of which the first had removed a counter | 1 of 50,714 of the other kinds of key | The judge's. It looked only at the claim that the entry names | It looks at that writer's last removal |

With those mended or named, 28,172 fresh races broke no other rule. So we varied the shrunk ones, about 94,000 times, which finds their neighbours far sooner:

| Breach | Whose fault | What we did |
|---|---|---|
| P50: the claim was made on the plain document that had replaced the expired one | The judge's | As above |
| P1: a value outlived one deadline, which was lifted, and went with a later one | The judge's. Its depot knew that the document would be gone by then | It allows that |
| P25: a read lacked a renewal, and a later write lifted the deadline | The judge's. It knew only of renewals that lift one | It allows any |
| P50: a batch took over a document whose deadline also governed a merged creation | [A bug](bugs/batch-that-takes-over-a-merged-document-stands-in-part.md) | Fixed in format 11, but for [a rarer case](bugs/batch-is-torn-by-a-deadline-that-outlives-the-document-it-takes-over.md) |

The races' driver is not kept: it joins the check to the simulator, and the check must share no code with the project. Its findings are kept as tests.

A second reader found our first test for the longer deadline too wide: it fitted 221 of 707 values in a clean record. It now wants the later write in the same entry, and still explained all 2,225 such breaches in 19,657 varied races.

## On real nodes

| Played, with a third of the load, on cores that other work shared | Runs | Broke a promise |
|---|--:|--:|
| `deadlines`, before these changes | 49 | 0 |
| `deadlines`, after them, most with CI's seed | 42 | 0 |
| The other scenarios but `hundred`, before them, with CI's seeds | 87 | 0 |

So these runs cannot tell before from after, and bound the rates only loosely. Many runs of `deadlines` made little over half of CI's writes.

## Why the two bugs of a Touch stay

A writer's last Touch says what deadline it knew, for all of its writes to the document. Where that is untrue of an earlier write, it lists an exception.

| Option | Why not |
|---|---|
| More exceptions, in today's format | They cannot split a running total, so counters stay wrong. A Touch would name every claim that had lost or been replaced, and a write would need the whole of a busy document |
| Exceptions for a few of the latest only | The same breaches would be rarer and no less possible, and a cached document would write other bytes than the whole one |
| A Touch keeps steps: up to which change, and which count of each total, its writer knew which deadline. It is made from the Touch before it, and the oldest steps merge into the later deadline | This is exact within its bound, and needs no look at the document. But every renewal then changes the list, which the abridging of busy documents compares, and a fold must keep it. We judged that on paper, and did not build it |
