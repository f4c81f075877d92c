# A rename made a doubted forecast trusted
- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** The offer went from 212 kW to 0 and then 268, of homes that draw 242.
- **Cause:** What is learned of a zone belongs to a section, and the new one began blank.
- **Fix:** A new section inherits the memory of the one that its transformers come from, and each brings its part of the day's load.
- **Test:** `TestARenamedFeederKeepsWhatItHadLearned` in internal/decide/forecast/inherit_test.go
