# M41: a second `--roster` silently replaced the first

- **Found by** an independent tester (a model) of the fix of G44.
- **Symptom.** `sign --roster north.csv --roster south.csv` called a retirement checked although it cut off the stations of `north.csv`.
- **Cause.** The flag holds one path, and the last one wins. `coverage` had the same fault. Only `rotation create` takes several.
- **Fix.** Every such flag refuses a second path.
- **Test.** The script `retirement_roster`.
