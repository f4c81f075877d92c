# Net hours that are sent again as two channels lose their exports twice

- **Status:** open
- **Found by:** the independent test of the fixes to pay and keys
- **How it showed:** After a net file, one home's delivered and received readings take 4.7 kW to 2.7.
- **Cause:** A repeated delivered reading clears the mark of net, though it is not used, so the exports count as new.
- **Fix:** None yet. Counting those exports as seen already broke the correction of whole hours.
- **Test:** knownbugs/pay/repeated_net_hours_lose_exports_twice.py
