# K56, K57: orders are late after a fade

- **Found by** the developers (models), in simulations; [rate-lower-bounds.md](rate-lower-bounds.md) and [link-acceptance.md](link-acceptance.md) have the causes and the earlier attempts.
- **Symptom.** At a9935ea, 9 public relays that fade from 4G to UHF miss 19 to 27 deadlines on each of 4 seeds (K56). A fade into a buffer of 25 s just after the start makes one small order late on 2 of 30 seeds (K57). Both are simulated.
- **State.** Open. No further fix was tried.
- **Tests.** `TestPublicRelayMeetsDeadlinesAfterAFade`, `TestFadeIntoADeepBufferJustAfterAStartDelaysNoOrder`.
