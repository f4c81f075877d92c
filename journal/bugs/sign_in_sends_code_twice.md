# Signing in sent the provider's code twice

- **Status:** fixed
- **Found by:** the review of 046e874a
- **How it showed:** A provider that takes the secret only in the form had spent the code on the first try, so nobody could sign in.
- **Cause:** The library guessed how to send the secret.
- **Fix:** If the provider's description names one way, that is used. With neither or both, the library still tries the header first.
- **Test:** `TestACodeIsSentOnceAndAsTheProviderAsks` in internal/operate/signon
