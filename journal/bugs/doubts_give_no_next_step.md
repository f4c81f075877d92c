# The data screen gave no next step, or a wrong one
- **Status:** fixed
- **Found by:** the review of b74b1ce9
- **How it showed:** It said that each source returns by itself, which a history does not. The page of a home whose device was set aside did not say so.
- **Cause:** One sentence stood for all kinds of source, and a home was read without its doubts.
- **Fix:** Each doubted source has a `next_step` for its kind. A home's device has `set_aside`, which its summary and its badge give.
- **Cost:** Reading a home also reads its feeder's doubts.
- **Test:** `TestEveryInterfaceSaysWhatDataIsDoubted` in internal/operate/console/quality_test.go, and `TestScreensSayWhatAChangeDoes` in internal/operate/console/shown_test.go
