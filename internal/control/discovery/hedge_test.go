package discovery

import (
	"context"
	"errors"
	"net"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLookupReachesALaterServerWhileTheFirstIsSilent(t *testing.T) {
	// A server has a delay and, under its address, one answer or none.
	const silent, serverTimeout = time.Hour, 5 * time.Second
	for name, test := range map[string]struct {
		delays   [3]time.Duration
		answers  map[string][]string
		expected []string
	}{
		"the first is silent":             {[3]time.Duration{silent}, map[string][]string{"b": {"second"}, "c": {"third"}}, []string{"second"}},
		"two are silent":                  {[3]time.Duration{silent, silent}, map[string][]string{"c": {"third"}}, []string{"third"}},
		"the first is slow":               {[3]time.Duration{3 * time.Second}, map[string][]string{"a": {"first"}, "b": {"second"}}, []string{"first"}},
		"the others do not know the name": {[3]time.Duration{silent}, nil, nil},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				// It asks the servers in turn, like package net, which reads them only from the host's file.
				addresses, err := runHedgedLookup(t.Context(), func(ctx context.Context, current attempt) ([]string, error) {
					resolver := current.newDNSResolver(func(context.Context, string, string) (net.Conn, error) { return nil, errors.ErrUnsupported })
					for index, address := range []string{"a", "b", "c"} {
						if _, err := resolver.Dial(ctx, "udp", address); errors.Is(err, os.ErrDeadlineExceeded) {
							continue
						}
						select {
						case <-time.After(test.delays[index]):
							return test.answers[address], nil
						case <-time.After(serverTimeout):
						case <-ctx.Done():
							return nil, ctx.Err()
						}
					}
					return nil, os.ErrDeadlineExceeded
				})
				require.Equal(t, test.expected, addresses)
				require.Equal(t, test.expected == nil, err != nil, "without addresses, the previous ones must stay")
			})
		})
	}
}
