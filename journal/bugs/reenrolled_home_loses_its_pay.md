# A home that was unenrolled in a cut and soon enrolled again lost its pay

- **Status:** fixed
- **Found by:** an outside check of 542fd40
- **How it showed:** Eight homes' credit fell from 3.2 to 0.6 kWh, and their final rows were unconfirmed.
- **Cause:** For half an hour, any stay that had ended was taken for one whose successor a new owner had not saved. So it was resumed, and the time out was estimated.
- **Fix:** A stay records that its device left, and is then never resumed.
- **Test:** `TestAHomeThatIsEnrolledAgainIsNotSettledForItsTimeOut` in internal/decide/owner
