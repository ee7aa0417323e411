# Tests that failed on a busy host

**Found by** full test runs on a shared machine. They were repeated at a low priority on one or two busy cores.

| Test | Cause | Fix |
|---|---|---|
| `TestGettingStartedPageWorks`, `TestFloodNightProcedureWorks` | They waited for the socket file, which exists before the daemon listens, so `status` got "connection refused". Their port was an ephemeral one, which any socket could take during the enrollment | They wait for an answer, and use a port below the ephemeral range |
| `TestRunContinuesAfterAKillAndAStepOfTheClock` | The observer silently dropped each order that became due while its daemon was starting | Its history begins before the enrollment. The test now delays the daemon, and fails without that. It runs for 32 s instead of 25, so the checker's deadline decides |
| `TestShareResumesAfterAPowerCutOfItsMachine` | The share called sync(2), which waits for every program's writes. An order had 0.5 s to enter a seal | The share syncs its own files. The order has 5.5 s, and the share still resumes after the rotation |
| That test and `TestSharesAgreeOnRotationsAndMergeIntoOneReport` | Shares had 1 s to install their peers, and ended 2 s after a restarted peer's wait of 10 s | They have 6 s, and linger for 20 s instead of 12 |
| `TestPeerThatNeverSyncsLosesOrdersAtAPowerLoss` | After a slow start, the power loss probably came before the confirmations, so nothing confirmed was lost | It comes at 18 s instead of 12 |

No assertion changed. Under that load, the two tests with shares failed 13 times in 9 runs of the package before, and it passed 9 of 9 afterwards. The observer passed 12 of 12.

The page's test never failed under load, in 80 runs. The refused connection showed once in 12 runs of its script, and a taken port stalled that script. The output of the original failure
was not available, so either may have been its cause. Delaying any daemon or consumer by 2 to 8 s did no harm. A station that is paused for 12 s still makes `publish` exit with 3, as documented.
