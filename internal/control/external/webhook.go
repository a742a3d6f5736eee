package external

import (
	"context"
	"encoding/json"
	"io"
	"net/http"
	"os"
	"strings"
	"time"

	"siteshift.example/siteshift/internal/inventory"
)

// bodyTimeout lets a receiver finish its response, which keeps the connection.
const bodyTimeout = 500 * time.Millisecond

// PostWebhook sends message as JSON. A repeated call with the same idempotencyKey has the same message.
func PostWebhook(ctx context.Context, webhook inventory.Webhook, idempotencyKey string, message any) error {
	if webhook.URLFile != "" {
		content, err := os.ReadFile(webhook.URLFile)
		if err != nil {
			return err
		}
		webhook.URL = strings.TrimSpace(string(content))
	}
	body, err := json.Marshal(message)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	response, err := postRequest(ctx, webhook.URL, webhook.TokenFile, http.Header{"Content-Type": {"application/json"}, "Idempotency-Key": {idempotencyKey}}, body)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	defer time.AfterFunc(bodyTimeout, cancel).Stop()
	_, _ = io.CopyN(io.Discard, response.Body, maxResponseSize) // Only the status decides.
	return checkStatus(response)
}
