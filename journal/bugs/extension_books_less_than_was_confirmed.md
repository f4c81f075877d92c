# An extension was booked at a third of the figure that was confirmed

- **Status:** fixed
- **Found by:** a trial of the console at 5446114d
- **How it showed:** Beside another event, 0.109 MW was confirmed and 0.039 booked. The dialog gave from 0 to 0.155 MW within 75 seconds, so 24 of 28 confirmations were refused.
- **Cause:** The figure was checked on a trial, and the extension was then planned afresh. Each planning gave another figure: devices with a plan on its way counted as immovable, and chance decided whether another promise was lowered.
- **Fix:** The order carries what each section offered in the trial, and [an offer stands](../what-was-shown-is-what-is-booked.md).
- **Test:** `TestAnExtensionBesideAnotherEventIsBookedAsItWasShown` and `TestWhatWasShownIsWhatIsBooked` in internal/verify/sim/virtual; `TestAnExtensionIsPromisedWhatItsSectionsShowed` in internal/state/control
