# After a failover in a review, a removed person keeps their session for a time

- **Status:** open
- **Found by:** the review of cbbc8270
- **How it showed:** The leader failed while the provider was out of reach. Someone who was removed there a minute later kept an hour's access. It was seen once.
- **Cause:** It is the cost of [keeping sound sessions through a failover](failover_in_review_ends_sessions.md). A spent token and a removed person get the same answer from the provider.
- **Fix:** None was tried.
- **Test:** None yet
