package cli

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFailedDemoNamesTheLoadAverageOnlyOnAnOverloadedHost(t *testing.T) {
	failure := errors.New("2 violations")
	require.ErrorContains(t, addOverloadHint(failure, "9.50 1.00 1.00 1/90 7", 4), "2 violations; the load average is 9.5 on 4 cores")
	require.Equal(t, failure, addOverloadHint(failure, "3.00 9.00 9.00 1/90 7", 4))
	require.Equal(t, failure, addOverloadHint(failure, "", 4))
	require.NoError(t, addOverloadHint(nil, "9.50 1.00 1.00 1/90 7", 4))
}
