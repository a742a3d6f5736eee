package external

import (
	"context"
	"encoding/json"
	"net/http"
	"os"
	"strings"

	"siteshift.example/siteshift/internal/inventory"
)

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
	_, err = postRequest(ctx, webhook.URL, webhook.TokenFile, http.Header{"Content-Type": {"application/json"}, "Idempotency-Key": {idempotencyKey}}, body)
	return err
}
