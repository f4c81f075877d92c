# A link on a very slow path never got a report through
- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** The gateway closed it each time before the answer to its login had arrived.
- **Cause:** The link was silent until then, and the gateway counts silence from the login.
- **Fix:** It pings while it waits.
- **Test:** `TestALinkPingsWhileItsLoginIsUnanswered` in device/link/link_test.go
