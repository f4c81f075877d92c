# Imports could take 1 GiB on a host that has no more

- **Status:** fixed
- **Found by:** a reading of the code
- **How it showed:** The budget was fixed, though the smallest recommended server has 1 GiB. A file of 62 MB with one long series took 128 MB to read, and one of 92 MB with usual series 47.
- **Cause:** A file counted as its size, against a constant.
- **Fix:** The budget is a quarter of the server's memory, and readings count as what they take, so that a usual history of 1 GiB should still fit such a host.
- **Test:** `TestAnImportMayTakeOnlyPartOfItsServersMemory` in internal/operate/api/imports_test.go
