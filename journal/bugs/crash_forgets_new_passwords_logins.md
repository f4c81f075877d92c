# A restart forgot logins with new passwords

- **Status:** fixed
- **Found by:** the review of 1dd69348
- **How it showed:** Devices logged in at a gateway with new passwords while servers restarted. They stayed connected, but `finish` counted some as behind.
- **Cause:** A server keeps such logins in memory for up to a second, and the session outlived it.
- **Fix:** Servers tell gateways that a rotation is under way. A gateway that then loses a server shows each session's password again until a server decides, and ends no session. The cost is one check for each session and lost server, 32 at a time, and a field of format 6 in the relay's status. A device that has disconnected by then, or is at a gateway of format 5, counts at its next login.
- **Test:** `TestLoginsWithNewPasswordsOutliveTheServersThatSawThem` in internal/server
