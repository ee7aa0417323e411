# K22: a complete peer stayed not synchronized after its witnesses had recovered

- **Found by** the promise check, in 2 of 80 runs at bbcde6c.
- **State.** Not reproduced. An independent tester (a model) ran 78 rounds at f9d45ab, and that script also passes at 4d1a000. At the recorded rate, that proves no fix.
- **Possible causes,** both fixed and tested: a header without a body ([S10](S10-orphan-header-ends-synchronization.md)), and a witness that
  [was not queried again](K70-idle-peer-follows-one-witness.md). Neither has been shown to be this one.
