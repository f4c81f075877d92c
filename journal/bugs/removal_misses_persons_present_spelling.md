# A removal missed a person's present spelling

- **Status:** fixed
- **Found by:** the independent test of clients and connectors at 89d4a574
- **How it showed:** `operator remove ann@…` found nobody, while her session went on as `Ann@…`.
- **Cause:** Sign-on used the spelling in the record, and removal did not.
- **Fix:** Both use one function.
- **Test:** The removal in internal/operate/console/week_test.go
