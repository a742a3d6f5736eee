package lab

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"net/http"

	"siteshift.example/siteshift/internal/lab/estate"
)

// DegradeService replaces the degradation of a service process, until that process restarts.
func (l *Lab) DegradeService(ctx context.Context, name string, degradation estate.Degradation) error {
	spec, err := l.findSpec(name)
	if err != nil {
		return err
	}
	if spec.Role != RoleService {
		return fmt.Errorf("%s has role %s, expected %s", name, spec.Role, RoleService)
	}
	body, err := json.Marshal(degradation)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, processTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+spec.Address+estate.DegradationPath, bytes.NewReader(body))
	if err != nil {
		return err
	}
	response, err := (&http.Transport{DisableKeepAlives: true}).RoundTrip(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("%s answered with status %d", name, response.StatusCode)
	}
	return nil
}
