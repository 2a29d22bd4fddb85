# Behind a proxy that redirected, the Go client and the command line reported writes that were never made

**Status:** fixed

**Rank:** 2, lost data

**Exposed:** It took a proxy that answers 301, 302 or 303, as most do to send http to https, and a write to a document that exists.

**Found by:** a tester of the clients, on real nodes.

## How it showed

`tideline put`, `patch` and `delete` printed a version and exited 0. The documents were unchanged.

## The cause

Go's HTTP client follows such a redirect with a GET. The node answered with the document, whose `version` and `epoch` decode as a receipt.

## The fix

The client follows no redirect that changes the method, even with an HTTP client of the caller's. It fails, and names the address to use. Reads, and a 307 or 308, are still followed.

## What it cost

Nothing.

## The test

`TestARedirectedWriteIsMadeOrFails` in `client`.
