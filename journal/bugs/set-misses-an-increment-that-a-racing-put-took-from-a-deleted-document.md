# A set does not get an increment that it had not seen, if a racing put had removed that from a document whose delete then lost

**Status:** open

**Rank:** 3, wrong answer

**Exposed:** It takes a batch with a delete that loses, and a put and a set of that key at two depots that race each other meanwhile. The counter reads what was set, without an increment that the put had removed.

**Found by:** a model that was fixing the merge, in 4 of 20,000 variations on a tale. The kind and rank are model-labelled.

## How it showed

Depots c and d each created a key, d by adding 2. Depot d deleted its own in a batch, and c saw that and put `{}`. Depot b, which knew only of c's creation, then set the counter. The batch lost, and the counter read b's number alone.
With no delete it reads 2 more, since the latest set had seen neither the increment nor its removal.

## The cause

The put's Taken holds for every set in the put's own document (`State.holdsFor`). It cannot tell a set that raced it from one that came after it, which must not get the increment.

## What was tried

The put's Taken was made to hold only for sets that are not later than it. That passes the reproduction, and breaks the commoner case: a depot that had seen the put set the counter to 100, and it read 102 once the delete had lost. Such a set writes just what a racing one does, so no rule of reading can tell them apart.

So each set would have to take the hidden increments again, unless its own depot had. That costs a Taken for each hidden counter whenever the setter changes, and the cache would have to keep all of those documents. It has not been built.

## The test

`lab/bugs/testdata/set-misses-an-increment-that-a-racing-put-took-from-a-deleted-document` is expected to fail.
