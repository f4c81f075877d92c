# Two sheds or releases passed under one version

- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** Both operators' sheds were admitted.
- **Cause:** Neither raised the version, so as to make no other request late.
- **Fix:** They have an index of their own, which counts towards the version and not towards lateness.
- **Test:** `TestAReleaseOrAShedRaisesTheVersionAndMakesNothingLate` in internal/state/control/requests_test.go
