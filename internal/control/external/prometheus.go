package external

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"
	"net/url"
	"strconv"
	"time"

	"siteshift.example/siteshift/internal/inventory"
)

const queryTimeout = 5 * time.Second

// QueryPrometheus returns the values of an instant query. A series without a number has NaN.
func QueryPrometheus(ctx context.Context, server inventory.Prometheus, expression string) (values []float64, err error) {
	ctx, cancel := context.WithTimeout(ctx, queryTimeout)
	defer cancel()
	address, err := url.JoinPath(server.URL, "api/v1/query")
	if err != nil {
		return nil, err
	}
	header := http.Header{"Content-Type": {"application/x-www-form-urlencoded"}}
	httpResponse, err := postRequest(ctx, address, server.TokenFile, header, []byte(url.Values{"query": {expression}}.Encode()))
	if err != nil {
		return nil, err
	}
	defer httpResponse.Body.Close()
	body, err := io.ReadAll(http.MaxBytesReader(nil, httpResponse.Body, maxResponseSize))
	err = cmp.Or(checkStatus(httpResponse), err)
	var response struct {
		Error string
		Data  struct {
			ResultType string
			Result     json.RawMessage
		}
	}
	if decodeError := json.Unmarshal(body, &response); err != nil || decodeError != nil {
		if response.Error != "" {
			return nil, fmt.Errorf("%w: %s", err, response.Error)
		}
		return nil, cmp.Or(err, decodeError)
	}
	// A sample is a timestamp and a number in a string.
	series := make([]struct{ Value [2]any }, 1)
	switch response.Data.ResultType {
	case "vector":
		err = json.Unmarshal(response.Data.Result, &series)
	case "scalar":
		err = json.Unmarshal(response.Data.Result, &series[0].Value)
	default:
		return nil, fmt.Errorf("the result has type %q, expected an instant vector or a scalar", response.Data.ResultType)
	}
	for _, sample := range series {
		value, err := strconv.ParseFloat(fmt.Sprint(sample.Value[1]), 64)
		if err != nil {
			value = math.NaN()
		}
		values = append(values, value)
	}
	if err == nil && len(values) == 0 {
		err = errors.New("the result has no value")
	}
	return values, err
}
