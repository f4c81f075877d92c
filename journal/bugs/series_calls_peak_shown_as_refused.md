# A series books a peak that its prompt showed as refused

- **Status:** fixed
- **Found by:** the independent test of 582dc6fa
- **How it showed:** Room came free while the prompt waited, and a peak shown with 0 kW was booked for 30.
- **Cause:** The command line bound only figures above zero.
- **Fix:** A refused peak is bound to zero, and a call that was shown zero is not admitted with more.
- **Test:** `TestACallThatWasShownAsRefusedIsNotAdmitted` in control
