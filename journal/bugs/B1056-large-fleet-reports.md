# B1056: reports of 60,000 stations

**Found by.** `BenchmarkInterfaces` and `BenchmarkConsole`.

**Symptom.** `state --survey` of a silent fleet took over a minute and 1.4 GB. For a tenfold fleet, the CSV route took 24 times as long, and the publication of a list of witnesses 46 times.

**Cause.**

- The table aligned its 1.4 million rows at once.
- The larger fleet also has more subjects for every device, so its CSV has about 15 times the rows (calculated). Reading the code showed nothing superlinear; the route was not profiled.
- In the profile of that publication, the peers list all 129,000 heads for a comparison, which takes 0.5 s each time, and the confirmation waits for their cores.

**Fix.** The table is aligned in blocks of 10,000 rows. Its process takes 628 MiB instead of 1,297 (real, one run); the rest is the log and the roster.
The times are unchanged: a silent fleet takes the survey's timeout of 55 s, plus over 10 s to read the log and print.

**Test.** `TestResultTableOfALargeFleetIsNotBufferedWhole` fails without the fix.

**Cost.** The columns of a longer table can have other widths in each block.
