# H159: a webhook's 202 failed if its body did not end

- **Found by** a model tester.
- **Symptom.** The hook timed out and undid its advance. The audit stream repeated one batch.
- **Cause.** Webhooks shared the code of Prometheus queries, which need the whole body.
- **Fix.** The status alone decides. The body is discarded for at most 500 ms.
- **Cost.** A receiver that sends 2xx first, and then streams the progress of its work, is no longer waited for.
- **Test.** `TestTheStatusDecidesAWebhookWhoseBodyDoesNotEnd`. The tester's script failed before, and passes.
