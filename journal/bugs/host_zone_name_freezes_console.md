# A time zone that no browser knows froze open consoles

- **Status:** fixed
- **Found by:** an outside check of 46ec69a
- **How it showed:** `--time-zone localtime` was taken. Consoles then showed "healthy" and fresh data for good, even with their server dead.
- **Cause:** Any of the host's zone files passed. The browser threw on the name outside the code that handles errors, so the next refresh was never set.
- **Fix:** Such names are refused as a setting. A console that gets one shows its banner, and goes on asking.
- **Test:** `TestOnlyAZoneThatEveryHostAndBrowserKnowsIsTaken` in internal/base/localtime, and `TestTheFrameInTheBrowser` in internal/operate/console
