# A refusal listed only one kind of faulty row
- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** An unknown transformer was not listed beside a bad flag.
- **Cause:** The reader's faults were returned before the directory was asked.
- **Fix:** A faulty file also gets a dry run, and the lists are merged by line. The cost: its refusal takes as long as a dry run.
- **Test:** `TestARefusalListsTheReadersFaultsAndTheDirectorys` in internal/operate/api/imports_test.go
