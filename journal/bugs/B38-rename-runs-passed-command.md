# B38: a new name ran an old command after a later one

**Found by** an independent tester (a model) of the clients and connectors.

**How it showed.** The old name had ignored "open" and run "close". With one more group, the new name ran "open" and skipped "close".

**Cause.** A first attempt at a command had no check for inherited commands.

**Fix.** A command of a new name's backlog is skipped and reported if a later one of its subject may have run without this name.

**Test.** `TestNewNameRunsNoCommandAfterALaterInheritedOne`.

**Cost.** A new application skips such a command too.
