# The console books a series that is not the one shown

- **Status:** fixed
- **Found by:** the review of 046e874a
- **How it showed:** After a colleague's call, the dialog closed as if both peaks were booked, and one was refused. A typed name, minimum and ceiling were dropped. A refused peak gave no reason, and two peaks could share an hour.
- **Cause:** A peak had no `shown_kw`, the dialog ignored the answer, and it took only the scope from the form.
- **Fix:** Each peak is bound to its figure, in the console and on the command line. The dialog looks again before it sends, leaves out refused peaks, tells of any late refusal, and starts from the form.
- **Test:** `TestASeriesIsWhatItsDialogShows` in internal/operate/console
