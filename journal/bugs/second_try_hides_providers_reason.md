# A second try hid the provider's reason

- **Status:** fixed
- **Found by:** the review of 5446114d
- **How it showed:** The provider spent a code and refused it for a reason of its own. The person was told only that the code was used twice.
- **Cause:** The library repeats any failed request with the secret sent in the other way, and tells only of the second. In a review, that could also hide `invalid_grant` behind `invalid_client`.
- **Fix:** A request is repeated only if its refusal may be about the secret, both reasons are shown, and the way that works is remembered.
- **Test:** `TestAPersonIsToldWhyTheProviderRefusedACodeThatItSpent` and `TestTryingTheSecretInTheOtherWayHidesNoRefusal` in internal/operate/signon
