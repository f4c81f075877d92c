# The console's call was not the figure on its button

- **Status:** fixed
- **Found by:** an outside check of 982751f3
- **How it showed:** "Call 0.030 MW" made 0.033, and 0.182 became 0.168. All that was available came back scaled down. The firm figure was refused as a minimum. An old dialog with a blank start could never be confirmed.
- **Cause:** The console sent one preview's figure and showed another's, a tenth's difference was allowed, figures were rounded up, and dialogs were compared by their whole text.
- **Fix:** A call can ask for all that is available, gets no more than was shown, and is refused at 1% less. Figures are rounded down. An old dialog is judged by its figure and the events beside it.
- **Test:** `TestACallGetsTheFigureThatWasShownOrSaysWhyNot` in internal/state/control, and `TestAPreviewItsDialogAndItsCallGiveOneFigure` in internal/operate/console
