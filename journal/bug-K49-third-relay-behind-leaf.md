# K49: a third relay behind a leaf got orders minutes to days late

- **Found by** the manual, which stated it as a limit. An independent tester (a model) reproduced it among the known bugs.
- **Symptom.** The third station lacked two orders after 150 s.
- **Cause.** A leaf fed at most two subscribed relays.
- **Fix.** The limit applies only at a slow leaf, and only to relays that it does not pin.
- **Test.** `TestMeteredPeerFeedsEveryRelayBehindIt`, which fails without the fix.
- **Open.** A slow leaf still rations relays that it does not pin, since any relay can subscribe, and requests take the downlink that the leaf needs for its own deadlines.
  Lifting that limit has not been tried. `TestSlowPeerFeedsEveryRelayThatItDoesNotPin` is the expected failure.
