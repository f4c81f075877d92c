# A session's review reads other groups than its sign-in did

- **Status:** fixed
- **Found by:** a test of the fixes to takeovers and hubs
- **How it showed:** A provider's ID tokens had groups but no name, and its user info differed from them. A removed admin kept the role for 11.9 hours. With groups named in two ways, every session ended within a minute. No release had this.
- **Cause:** A sign-in reads the user info if the name or the groups are missing. The fix for a failing provider had reviews read it only if the groups were.
- **Fix:** Both leave that choice to `complete` again.
- **Cost:** Such a provider is asked for user info at each review, as in version 0.8.
- **Test:** `TestAReviewReadsTheGroupsThatASignInWould` in internal/operate/signon
