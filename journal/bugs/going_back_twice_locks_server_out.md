# Going back twice locked a server out

- **Status:** fixed
- **Found by:** the review of 046e874a
- **How it showed:** The second step was taken while a server was down with a certificate of the discarded authority.
- **Cause:** A node's last description stood, however old it was.
- **Fix:** Only what a server says now counts, and what a gateway has said since the last step.
- **Test:** `TestAServerThatIsDownIsNeverTakenToHaveFollowedAStep` in internal/server
