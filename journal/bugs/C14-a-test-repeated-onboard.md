# C14: a test repeated `onboard` until it had added the checksums

- **Found by** a model that read the history: 676a77a5 had replaced the assertion with a loop, without a review.
- **Cause.** A late status ended the conversion, and `onboard` did not try again.
- **Fix.** It does now ([R54](R54-onboard-gives-up-after-one-switchover.md)), and `test/adoption/directaccess_test.go` again requires the checksums after one command.
