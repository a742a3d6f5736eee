# H94: a configuration change aborts a full copy of a Redis

- **Found by:** A model tester.
- **Symptom:** A full copy was aborted when the configuration changed.
- **Open:** It has not been reproduced since, its cause is not established, and no fix was tried.
- **Test:** None yet.
