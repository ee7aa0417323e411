# The package had broken links and examples that did not run

**Found** by an independent tester (a model), on real processes of 29166018. 21 links had no target, among them the reference of the settings.

**Cause.** `build.sh` installed only the pages, and every example with mode 0644.

**Fix.** It installs the target of each link of the manual, and keeps the examples executable.

**Test.** `TestRelease`, with `-targets amd64`.
