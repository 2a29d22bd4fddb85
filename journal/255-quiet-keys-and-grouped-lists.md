# 255. Quiet keys, and lists in groups

**Status:** built. It changes no verdict. The target of 5 µs a claim is still missed.

**Summary:** a key on which nothing has raced keeps one list in the replay's ledger, where it kept a dozen. And all that the ledger knows of one key, or one transaction, is one value of its map.
