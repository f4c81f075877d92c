# OpenADR refused a shortening just after a new level

- **Status:** fixed
- **Found by:** the review of b74b1ce9
- **How it showed:** A level was sent five minutes ahead. For up to two minutes, a shortening then got 409.
- **Cause:** The target begins before its level does, so the update seemed to change a value too.
- **Fix:** Those minutes do not count when the end moves.
- **Cost:** None.
- **Test:** `TestACutCanBeShortenedBeforeItsNewLevelBegins` in internal/operate/openadr
