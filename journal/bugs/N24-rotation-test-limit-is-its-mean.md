# N24: a test of rotations passes on only some seeds

- **Found by** running `TestMostSlowPeersGetRotationAndSealWithoutRetransmission` on other seeds. All figures are simulated.
- **Cause.** It expects 75 of 100 peers to need no retransmission at 20% loss. Over 24 seeds the count is 68 to 87, with a mean of 75.5, so 7 seeds fail by chance.
  f9d45ab and 1c2bbce give the same count on every seed.
- **Result.** No defect of the product was found. On 12 seeds, the last of the 100 peers had the rotation and its seal within 18 s. The test is unchanged, so any change to the packets of package `chain` or `link` can fail it by chance.
