# H156: a refused pipeline broke a prepared statement

- **Found by** a model tester.
- **Symptom.** Under overload, psycopg's `executemany` got 40001. That statement then failed on that connection with 26000 for good.
- **Cause.** The gate refused any number of statements before one `Sync`, and a named `Parse` among them. No server fails a valid `Parse` with 40001, so psycopg kept the name.
- **Fix.** An overload refuses no round trip with a named `Parse` or several `Execute`s. It keeps its position in the queue. A cancel request still ends it.
- **Cost.** Such requests are not shed, as the manual already said of pipelines.
- **Test.** `TestAnOverloadRefusesNoPipelineAndNoParseOfANamedStatement`. In the tester's script, 301 of 878 calls failed with 26000 before, and none of 806 now.
