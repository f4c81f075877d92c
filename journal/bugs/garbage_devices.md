# A transformer with a doubted heater can reach its limit in recovery

- **Status:** open (one run peaked at 49.6 kW against a limit of 49; 23 later runs did not repeat it)
- **Found by:** a rerun of `garbage_devices`, in which a tenth of the devices report random values
- **How it showed:** Five runs of six had two or three minutes over the limit, with peaks of 49.0 to 49.6 kW.
- **Cause:** Most of those minutes were the script's rounding. Other load of 16 kW and eleven 3 kW heaters make exactly 49 kW, which it summed to 49.00000000000001. That was every fault in 9 of 22 later runs, and 7799c8f faulted at a peak of 49.0 in 2 of 5.
  The load reaches the limit 25 to 38 minutes after the cut, where one or three doubted heaters are free and all the others are held. The ledger allows a free heater its mean draw, and it runs at full power. One run with no such devices peaked at 48.5 kW.
  The 49.6 kW was not traced. A battery's turn in such a minute would give it.
- **Fix:** None. The script now rounds to a milliwatt. Keeping a doubted heater's whole power in hand during recovery is the next thing to try, and would slow its neighbours' recovery.
- **Test:** knownbugs/plans/garbage_devices.py, which seldom shows the fault
