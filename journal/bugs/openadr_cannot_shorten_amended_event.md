# An amended event could not be shortened over OpenADR

- **Status:** fixed
- **Found by:** the test of clients and connectors at 046e874a
- **How it showed:** Writing back what was read, with an earlier end, got 409 in the cut.
- **Cause:** The level shown differed from the last body, so it was taken for an amendment.
- **Fix:** An update is compared with the event itself.
- **Test:** `TestAnAmendedEventIsShortenedAsItIsShown` in internal/operate/openadr
