# W55: a reservation that ended after the opening could miss a notification

- **Found by:** A model's review of D74. It was shown with two gates and real servers, not on a lab.
- **Symptom:** A listener stayed open although the new primary had admitted transactions before its `LISTEN`. Another session could likewise have held its advisory lock meanwhile.
- **Cause:** A switchover or the exit of an agent goes on once any standby has the reservations. A slower one can be elected, and it completed them after it had opened.
- **Fix:** Such a reservation is discarded, so its session is closed with `57P03`.
- **Test:** `TestAReservationThatEndsAfterTheOpeningClosesItsSession`.
- **Cost:** That close is not announced.
