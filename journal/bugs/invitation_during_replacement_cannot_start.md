# A server that was invited during another's replacement could not start

- **Status:** fixed
- **Found by:** the review of 1dd69348
- **How it showed:** It stopped at every start with "founders d and d share a name or an address".
- **Cause:** An invitation lists every member, so both a server and its successor. The list was checked as if it were to found a cluster.
- **Fix:** Only a server that is in the list checks it so. For others it just says whom to ask. Invitations that were already made work too.
- **Test:** `TestAJoinerMayKnowOfAServerAndOfItsSuccessor` in internal/cluster/replica
