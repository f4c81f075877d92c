# In a freeze, turns that a derating took were not given back before a later cut
- **Status:** fixed
- **Found by:** an outside check of 6bd6f85
- **How it showed:** A derating of 30 minutes in the first of two cuts left 2 to 10 of 60 homes over a degree down six hours after it, beside 20 kW of unused room on each transformer. The coldest fell to 18.69 °C.
- **Cause:** Lost turns were given back only after a plan's last cut.
- **Fix:** A heater also gets them in each gap between its cuts, unless its transformer has too little room to warm its homes at all. The later cut and its preheating stay as they are. In two runs no home was a degree down, and the coldest fell to 19.36 °C.
- **Test:** `TestTurnsLostInAFreezeAreGivenBackBeforeALaterCut` in internal/decide/owner
