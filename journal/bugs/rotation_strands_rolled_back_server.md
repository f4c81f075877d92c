# A disk that was rolled back across the authority's rotation neither caught up nor said why

- **Status:** fixed
- **Found by:** a test of operations
- **How it showed:** A server's disk was rolled back to a snapshot from before `rotate authority begin`, after the rotation had finished. The server ran on, never joined, and logged only "certificate signed by unknown authority". A removed worker that started after a rotation ran on too.
- **Cause:** Neither side trusted the other, and only the alert for a revoked certificate ended a node.
- **Fix:** A server, worker or gateway that has not been served since it started looks at the servers' certificates every 5 s. If most are from a later authority than its own, it exits with status 3, and says to invite it again. A rotated authority has its date in its name, so a good server does not exit beside others that were rolled back.
  Letting the server catch up was not an option: a rotation is meant to shut out old copies of a directory. A bridge runs on, since it may have holds to end.
- **Cost:** That date is not signed by anything that the node trusts. Whoever answers at most of the servers' addresses as a node starts can stop it, until it is started again. A node that has been served is never stopped this way. One that knows mostly addresses which no longer answer runs on, as before.
- **Test:** `TestNodesFromBeforeARotationExitAndSayWhy` in internal/server, and `TestOnlyALaterAuthoritySupersedesANodes` in internal/cluster/identity
