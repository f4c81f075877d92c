# Reading the record of a large run fails

- **Status:** open
- **Found by:** the final check of 42b72631
- **How it showed:** A live run of 60,000 homes had a second call, a cancel and medical exclusions at once. Its read of the record then ended with "server 3 gave an answer that this one cannot read: invalid character 'j'". Four more such runs left no usable history either. With 6,000 homes it is read, and an earlier build read it at 60,000.
- **Cause:** Not traced. It is a regression.
- **Fix:** None was tried.
- **Test:** None yet
