# A proxy's sign-in page was taken for success

- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** `home medical` and `freeze` said that they were done, and neither reached a server.
- **Cause:** The client followed the redirect as a GET, and took any 2xx without reading it.
- **Fix:** It follows no redirect, takes no web page for an answer, and wants 204 or JSON for a change.
- **Test:** `TestASignInPageIsNoSuccess` in client/attempt_test.go
