# An emergency cut that is changed as it takes over never does

- **Status:** fixed
- **Found by:** a check of requests against the record
- **How it showed:** On 11 transformers of 12, a cancel named a take-over that never came.
- **Cause:** The change voided the take-over, and a cut was never brought forward after a change to itself.
- **Fix:** From format 6 it is.
- **Test:** `TestAShedBeginsSoonerOnceWhatKeptItFromThatHasPassed` in internal/state/control
