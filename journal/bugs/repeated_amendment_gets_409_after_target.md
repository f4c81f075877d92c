# A repeated amendment got 409 once the event's target had moved

- **Status:** fixed
- **Found by:** a test of the changes for speed, on the real programs
- **How it showed:** An amendment that named no ask was refused, and the event's target was then moved. The same request again was told to choose a new id, so a client that obeyed would have sent a second amendment. No release had this.
- **Cause:** The server filled in the present target as the ask, and the request's fingerprint covered that. The removal of an operator had the same mistake: an address was first given the spelling that the cluster knew by then.
- **Fix:** `Command.FilledIn` keeps the fingerprint of the request as it came. For an amendment, that is the one that version 0.8 stores.
  The other requests were read for it. A ruling's rows are filled in too, but its repeat is known by the ruling that stands. Times in imports and weather are fingerprinted as they were read, so a file of local times counts as another request once the cluster's time zone has been changed.
- **Cost:** A removal whose address is in another case than the cluster's gets 409, if one attempt goes to version 0.8 and the other to this one.
- **Test:** `TestARepeatIsKnownWhateverTheServerWouldFillInNow` in internal/server
