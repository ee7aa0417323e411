# Three finds that the rules for groups and floors had already ended

**Found** by independent testers (models), on real processes of 29166018. Their scripts pass with the [rules for groups](../group-changes.md), and no further change was made.

| ID | Effect | Cause | Ended by |
|---|---|---|---|
| B2203 | A clock that was wrong for one start fenced the commands of a subject until its false time | `lowerCursor` dated its fence before the time was settled | One date for each change of groups, as for B1106 |
| B2207 | Adopted orders of other subjects withheld unrelated setpoints after a wipe | Their floors were merged into that of all subjects | The filter of merged subjects, as for G47 |
| B2208, B2402 | An unreadable `ordered-certificate` prevented the start | It had one copy | The second copy, as for B1109 |

Their tests are those of B1106, G47 and B1109.
