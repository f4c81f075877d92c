# `fleet import --homes a.csv --homes b.csv` dropped the first file without a word

- **Status:** fixed
- **Found by:** an outside check of 46ec69a
- **How it showed:** The import succeeded with the second file alone.
- **Cause:** Every flag that takes one value kept the last that it was given.
- **Fix:** Any such flag with two different values is refused, with status 2. The flags that are printed for repeating a request still replace those that were typed.
- **Test:** `TestNoFlagDropsTheFirstOfTwoValues` in internal/operate/cli
