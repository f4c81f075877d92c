# A console whose server was cut off linked to no other

- **Status:** fixed
- **Found by:** an outside check of 7799c8f
- **How it showed:** The red banner had no link, though two servers went on taking changes.
- **Cause:** The cut-off server calls the others down, and its list replaced the last good one.
- **Fix:** A server with no majority takes none off the list. It cannot tell being cut off from the others having stopped, so the banner says that, and may link to one that has stopped.
- **Test:** `TestAServerThatIsCutOffLinksToTheOthers` in internal/operate/console/confirmed_test.go
