# A transformer that was switched to another feeder kept its turns

- **Status:** fixed
- **Found by:** a trial on real servers
- **How it showed:** Its homes stayed held all night, with no order.
- **Cause:** Its new partition did not know that it had protecting plans, and so ran no protector.
- **Fix:** A partition takes note of the plans of each transformer that changes.
- **Test:** `TestAnOrdersEndReachesATransformerThatWasSwitchedToAnotherFeeder` in internal/decide/owner
