# D11: streamed requests never spilled over

- **Found by:** A model tester.
- **Symptom:** Each chunked POST got 503 while the other site had no instance.
- **Cause:** The body was consumed before the peer refused it.
- **Fix:** The sender keeps the first 128 KiB, which exceeds what flow control lets it read before a refusal.
- **Test:** `TestStreamedBodySpillsOverAfterAPeerRefusesIt`.
