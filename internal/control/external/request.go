// Package external calls what the inventory names outside the cluster: hooks, webhooks and Prometheus.
package external

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"strings"
)

// maxResponseSize limits the response of a server outside the cluster.
const maxResponseSize = 4 << 20

// outboundClient follows no redirect, so a request and its token reach only the configured URL.
var outboundClient = &http.Client{CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}

// postRequest calls a server that the inventory names. No error holds address, which may contain a credential.
func postRequest(ctx context.Context, address, tokenFile string, header http.Header, body []byte) (*http.Response, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, address, bytes.NewReader(body))
	if err != nil {
		return nil, removeURL(err)
	}
	request.Header = header
	if tokenFile != "" {
		token, err := os.ReadFile(tokenFile)
		if err != nil {
			return nil, err
		}
		header.Set("Authorization", "Bearer "+strings.TrimSpace(string(token)))
	}
	response, err := outboundClient.Do(request)
	return response, removeURL(err)
}

func checkStatus(response *http.Response) error {
	if response.StatusCode/100 != 2 {
		return fmt.Errorf("the server answered with status %d", response.StatusCode)
	}
	return nil
}

func removeURL(err error) error {
	if urlError, found := errors.AsType[*url.Error](err); found {
		return urlError.Err
	}
	return err
}
