# Final settlement rows changed when data of format 1 or 2 was upgraded
- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** Release 1bad0f5 made 40 rows final, one of them negative. After the upgrade all 40 read differently.
- **Cause:** Credit was pooled at each read, also for rows that were made final before there was any pooling.
- **Fix:** The converter marks final accounts as credited, and their rows are returned as measured. Data that 83ba994 has already converted carries no such mark, and keeps the figures that 83ba994 showed.
- **Test:** `TestFinalRowsOfEarlyFormatsReadAsTheyDid` in internal/cluster/migrate/learned_test.go
