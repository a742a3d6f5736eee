// Package external calls what the inventory names outside the cluster: hooks, webhooks and Prometheus.
package external

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"strings"
)

// maxResponseSize limits the response of a server outside the cluster.
const maxResponseSize = 4 << 20

// outboundClient follows no redirect, so a request and its token reach only the configured URL.
var outboundClient = &http.Client{CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}

// postRequest calls a server that the inventory names. With an error for a status other than 2xx, it
// also returns the body. No error holds address, which may contain a credential.
func postRequest(ctx context.Context, address, tokenFile string, header http.Header, body []byte) ([]byte, error) {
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
	if err != nil {
		return nil, removeURL(err)
	}
	defer response.Body.Close()
	content, err := io.ReadAll(http.MaxBytesReader(nil, response.Body, maxResponseSize))
	if response.StatusCode/100 != 2 {
		return content, fmt.Errorf("the server answered with status %d", response.StatusCode)
	}
	return content, err
}

func removeURL(err error) error {
	if urlError, found := errors.AsType[*url.Error](err); found {
		return urlError.Err
	}
	return err
}
