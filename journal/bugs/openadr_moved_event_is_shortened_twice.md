# An event that OpenADR moves is shortened twice

- **Status:** fixed
- **Found by:** the independent test of the fix for a new start
- **How it showed:** A shortened event was moved by just as much as it had been shortened, and lost that time again.
- **Cause:** Its new end then equalled the one last sent, and was taken for an end that the client had repeated.
- **Fix:** Only an update that gives an end can repeat one.
- **Test:** `TestAStartAloneMovesTheEventAsItStands` in openadr
