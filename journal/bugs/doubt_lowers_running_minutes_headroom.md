# Beside a doubted device, a running minute's headroom was lowered below what had been drawn

- **Status:** fixed
- **Found by:** the acceptance run of 46ec69a
- **How it showed:** `go run ./acceptance -seed 1` found 12 kW drawn under plans in a minute for which the record gave 6 kW of headroom.
- **Cause:** While a device is doubted, the record takes its headroom from a copy of the ledger. The copy lacked what had been granted in the running minute before answers freed it.
- **Fix:** The copy has it, with doubted devices counted.
- **Test:** `TestRunningMinuteKeepsItsHeadroomBesideADoubtedDevice` in internal/state/shard
