# A disk that could only be read could not be salvaged

- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** The command said that the server was running.
- **Cause:** It opened the lock file for writing. Copying that file also released the lock.
- **Fix:** It takes a read lock that belongs to its own descriptor.
- **Test:** `TestSalvageWritesNothingToTheStore` in internal/server
