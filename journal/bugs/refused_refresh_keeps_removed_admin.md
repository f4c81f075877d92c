# A refusal other than `invalid_grant` left a removed admin their session

- **Status:** fixed
- **Found by:** trying another provider's answers on 5446114d
- **How it showed:** A provider that refuses a dead refresh token with `invalid_request` ended no session. A removed admin kept access for 12 hours.
- **Cause:** Every failure but `invalid_grant` was taken for a provider that is down.
- **Fix:** Only no answer, or one that says to come back later, counts as down. See [the provider's last yes](../the-providers-last-yes.md).
- **Test:** `TestAccessOutlivesTheProvidersLastYesOnlyWhileItIsDown` in internal/server
