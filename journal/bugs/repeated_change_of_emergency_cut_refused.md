# The printed repeat of a change to a renumbered emergency cut is refused

- **Status:** fixed
- **Found by:** the review of cbbc8270
- **How it showed:** `rebound event extend` of a cut that went on under a new number lost its answer. The repeat that it printed was refused, with advice to choose a new request id, which would have extended the cut twice.
- **Cause:** The preview leads the command to the new number. A repeat skips the preview, so it named the old one.
- **Fix:** A repeat that gets a conflict is sent to the later number of the same event that has a change with its request id.
- **Test:** `TestARepeatedChangeFindsTheNumberThatItWasSentTo` in internal/operate/cli
