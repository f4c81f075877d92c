# A disk that is rolled back across the authority's rotation never catches up

- **Status:** open
- **Found by:** a test of operations
- **How it shows:** A server's disk is rolled back to a snapshot from before `rotate authority begin`, after the rotation has finished. The server runs on, never joins, and logs only "certificate signed by unknown authority". Moving `store/` aside does not help. The others show it as down. A removed worker that starts after a rotation was also seen, once, to run on where it should exit.
- **Cause:** Neither side trusts the other, and only the alert for a revoked certificate ends a node.
- **Fix:** None. The server should exit, and say that it must be replaced.
- **Test:** None has been written. It was seen with real processes, in 2 runs of 2
