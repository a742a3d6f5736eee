package estate

import (
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"time"
)

// DegradationPath accepts a Degradation by POST at each service's own address.
const DegradationPath = "/degradation"

// Degradation makes a service process behave like a bad build. Its health check still passes.
type Degradation struct {
	// ErrorRate is the fraction of requests that fail before they have any effect.
	ErrorRate float64       `json:"error_rate"`
	Delay     time.Duration `json:"delay"`
}

// Validate reports a field that is out of range.
func (d Degradation) Validate() error {
	if !(d.ErrorRate >= 0 && d.ErrorRate <= 1) || d.Delay < 0 || d.Delay > requestTimeout {
		return fmt.Errorf("error rate is %g and delay is %s, expected 0 to 1 and at most %s", d.ErrorRate, d.Delay, requestTimeout)
	}
	return nil
}

func (s *server) setDegradation(writer http.ResponseWriter, request *http.Request) {
	var degradation Degradation
	if err := errors.Join(json.NewDecoder(http.MaxBytesReader(writer, request.Body, 1<<10)).Decode(&degradation), degradation.Validate()); err != nil {
		s.writeError(writer, http.StatusBadRequest, err)
		return
	}
	s.degradation.Store(&degradation)
}

func (s *server) applyDegradation() error {
	degradation := s.degradation.Load()
	if degradation == nil {
		return nil
	}
	time.Sleep(degradation.Delay)
	if rand.Float64() < degradation.ErrorRate {
		return errors.New("injected failure")
	}
	return nil
}
