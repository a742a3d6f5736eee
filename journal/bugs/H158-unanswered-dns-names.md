# H158: unanswered DNS names starved the others

- **Found by** a model tester.
- **Symptom.** Behind 70 names without an answer, a healthy name was never looked up.
- **Cause.** All lookups shared one timeout and 64 slots, in the same order each time. The names of one service also ran in turn.
- **Fix.** Each name has its own timeout, and holds a slot for at most 250 ms.
- **Cost.** A round in which no name is answered takes 4 s, plus 1 s for every 256 names, with up to 1,024 lookups open.
- **Test.** `TestUnansweredNamesStarveNoOther`. The tester's script failed before, and passes.
