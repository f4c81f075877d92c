# Homes that are enrolled after a call keep generous first plans for too long

- **Status:** open
- **Found by:** the review of 046e874a, among [the checks that had been loosened](../checks-put-back.md)
- **How it showed:** 19 minutes after new transformers were enrolled, plans withheld 1,272 minutes of heat, against 798 with the same homes enrolled before the call. Three minutes later they are within a quarter of that, as are the minutes of the cut that have passed by then.
- **Cause:** The first round after the import sizes the cut while three quarters of the homes have yet to report, at a depth of 16 against 10. Eight of the first ten homes have plans by then, where two would do, and a plan is trimmed but never taken back. So 14 homes are held in place of 8.
- **Tried:** Leaving silent homes' swing out of the depth changed nothing: that round takes none of the new homes as silent, and aims as it does when they came first. The call itself had asked three quarters of the first ten. Asking no more homes while those with plans would do changed nothing either.
- **Test:** `TestHomesThatAreEnrolledLaterAddNothingToAnAskThatIsWhole` in internal/state/control expects it
