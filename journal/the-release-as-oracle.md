# The release as the oracle

With no frozen copy, today's code must apply the last release's entries to the same bytes. Stored logs of simulations were known to be weak: they had noticed 200 of 555 disabled conditions.

So one small program, `oracle/replay`, is compiled against both trees, and the release's is built from git. A case is a snapshot and a few entries. Both sides give a digest of the snapshot after each entry, and of every change to the rows.

## Which cases

A case is worth what it would notice. `oracle/cases` rewrites the rules once, with a switch at each condition, statement and use of a constant. One process can then plant every change in turn, and runs only the cases that reach it.
About 7,000 changes take 11 s, build included. Compiling each, as `planted` does, would take hours.

| Cases | Changes to conditions and statements that are caught |
|---|---|
| 61,391 entries, with their states, sampled from the release's own tests and simulations | 3,722 of the 4,643 that they reach |
| With 52,203 random variations, in two minutes | 4,261 of 5,110 |
| The 1,222 smallest that do as much, in 580 KB | As many, in half a second |

Those stored cases carry the release's verdicts, so a plain `go test` runs them.

- **Constants came later.** The example that began all this was a longer notice, and yet the first version planted no change to a constant. The stored cases caught 474 of 876 such changes, each of an eighth.
- **Random entries did not find the edges of new rules.** Over 100,000 of them never caught one check of the level, in what a withdrawal may hold. Today's own tests, lowered to level 4, did at once. A test of a new rule lies just where it differs from the old.
- **Random values come from the case's own state,** by field name and type. Otherwise they name nothing, and are refused.
- **The release rewrites each case before it judges it.** That drops what it does not know, such as a new field inside a plan.
- A case that crashes the release is left out, since no real log can hold it.
- A digest cannot see a new field that is set at level 4, because the snapshot leaves it out. `Leak` checks for that apart.

## What it misses

About a fifth of the changes that are reached. By a reading of 40, about half alter only an answer, an index or the review of an import, which no replica stores. The rest are edges of rules, such as recalls, releases and late requests.
No change to a string is planted, though stored sentences are compared wherever a case has them.

In the lines that format 5 changed or moved, the cases catch 584 of the 797 changes that an entry of format 4 reaches, with all 13 checks of the level among them. Five more checks lie behind a field that only format 5 has.
By a reading of the list, most of the other 213 make no difference at level 4, or only to an answer. Some are true edges, such as the 64th waiting call. Gathering 61,000 more entries and trying 48,000 variations gained only 18.

Four entries from today's tests, lowered to level 4, did differ from the release. Three carry a reason that no owner gives at that level. By its fields, the fourth decides a call after a later shed, which needs level 5 too.

## Gates of level 7

The first day's rules of level 7 left ten gates that the stored cases reached and yet missed.

| Gates | What closed them |
|---|---|
| Four | Nothing could: both ways do the same at level 6. They are marked `//oracle:alike`, with the reason. |
| Two | Cases from the new rules' own tests, lowered to level 6. |
| Three | More such tests, and a search that varies entries at a missed gate alone. Which of the two closed each was not recorded. |
| One | No search found it. The old and new rules differ only for a plan that names eight events, so a test was written for that. |

The search also showed two new findings of owners that the encoder would have let through at level 6. Their proposer did ask the level, so no server logged one.
