# D53: A job lost an inherited descriptor

- **Found by:** A model tester.
- **Symptom:** `job run -- COMMAND 4>file` gave the command a bad descriptor.
- **Cause:** W19's supervisor got its own two descriptors at the first free number.
- **Fix:** They follow the highest inherited one.
- **Test:** `TestCommandInheritsDescriptorsThatAreNotConsecutive`.
- **Cost:** None.
