# A late change undid the extension of an emergency cut

- **Status:** fixed
- **Found by:** the review of 1dd69348
- **How it showed:** One operator extended a waiting emergency cut, and cancelled the one before it, so it went on under a new number. Another's older shortening then got 200, in spite of `expected_version` or `Request-Age-Ms`.
- **Cause:** The change was redirected to the successor, and checked only against that, whose revisions begin again at 1.
- **Fix:** It is also checked against each event on the way. A version that could be a stale one of theirs is refused, with the new number. That refuses a few sound changes by the old number, so the command line and the console send theirs to the event that the dry run showed.
- **Test:** `TestALateChangeIsRefusedThoughItsShedGoesOnUnderANewNumber`
