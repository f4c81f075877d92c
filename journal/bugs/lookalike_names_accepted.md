# Names that pass for others were accepted

- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** Cyrillic and Greek names in another case, a dotless i with a dot, and two blank characters all passed.
- **Cause:** Letters were matched by shape before their case was folded, and those characters were not known to be blank.
- **Fix:** Names are compared in both orders, a dot over i or j is dropped, and the blanks are listed.
- **Test:** `TestNamesInAnotherCaseOrWithABlankAreAlike` in internal/cluster/identity
