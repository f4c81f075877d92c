# A street with snow on its solar panels was overloaded after a cut

- **Status:** fixed
- **Found by:** an outside check of 772eb2a
- **How it showed:** With the server lost just before a morning cut ended, a 49 kW transformer peaked at 61 to 64 kW in five runs of five at 9056ba8, and in two of two at 433dc31. Its parent gave 37 and 39 kW, and 83ba994 gave 37 to 42 kW in five runs. The homes still held their first plans, which freed many of them together.
- **Cause:** Sunshine was held back twice. The reserve held all of it, and the ledger also counts an export as no load, so too little room was left for turns to repay the cut. That is older than 433dc31, but since then a home that finds no turn is let go before it nears its floor.
- **Fix:** The reserve leaves out the export that the ledger withholds itself. Four runs peaked at 38 to 41 kW. The room for letting homes go (`underLimit` in allocate/open.go) leaves out what is withheld too. Taking it out of the rescue's room alone left peaks of 55 to 61 kW. Beside this fix, it changed little: 38 to 41 kW in ten runs of two variants.
- **Test:** `TestSunshineThatIsHeldBackIsCountedOnce` in internal/decide/planner/sunshine_test.go, and `TestHomesAreLetGoOnlyIntoWhatTheLimitLeavesOnceRoomIsWithheld` in its package allocate

## It came back at 43c34976

- **How it showed:** The street peaked at 61.5 to 70.1 kW in seven runs of seven, at that commit and at 74bb40fe. Its parent gave 40.3 to 41.1 kW in three runs, and 982751f3 gave 37.9 to 40.5 kW in four.
- **Cause:** That commit lets homes go wherever turns cannot give them their normal draw, since such a transformer passes its limit with no event. But here the room was only held back for sunshine, and the street fitted under its limit.
- **Fix:** Withheld room is left out of that condition (`setRelief` in constraint/transformer.go, c7951ebc). Eighteen runs peaked at 38.3 to 42.5 kW.
- **What failed:** Keeping the condition, and taking the withheld room out of the room for leaving instead, gave 65.2 to 70.1 kW in three runs. The likely reason is that a starving site's rescues are bounded only by the ledger's ceiling.
- **Test:** `TestAStreetRecoversAloneUnderItsLimitThoughMuchRoomIsHeldBack` in sunshine_test.go. Without the fix, its streets reach 64 and 71 kW on limits of 52 and 56 kW. The older test has room to spare, so it missed this.
