package client

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"sync/atomic"

	"connectrpc.com/connect"

	"siteshift.example/siteshift/internal/platform/clock"
	"siteshift.example/siteshift/internal/transport/rpc"
)

// probesPerSilenceTimeout is the number of probes that a node gets within silenceTimeout.
const probesPerSilenceTimeout = 10

// SilenceError reports a call that was abandoned because a node had stopped answering. Its outcome is unknown.
type SilenceError struct{ message string }

func (e SilenceError) Error() string { return e.message }

// CallWhileAnswering is rpc.Unary.CallNode for a procedure that may take any time. Once the node has answered at
// none of addresses for silenceTimeout, it returns a SilenceError with connect.CodeDeadlineExceeded.
func CallWhileAnswering[Request, Response any](
	ctx context.Context, client *rpc.Client, addresses []string, procedure rpc.Unary[Request, Response], request *Request,
) (*Response, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go func() { cancel(waitForSilence(ctx, client, addresses, procedure.Path)) }()
	response, err := procedure.CallNode(ctx, client, addresses, request)
	if silence, found := errors.AsType[SilenceError](context.Cause(ctx)); found && err != nil {
		return nil, connect.NewError(connect.CodeDeadlineExceeded, silence)
	}
	return response, err
}

// waitForSilence returns a SilenceError once the server of procedurePath has answered no probe for silenceTimeout, or the error of ctx.
func waitForSilence(ctx context.Context, client *rpc.Client, addresses []string, procedurePath string) error {
	// Rounds are counted, so that a pause of this process does not count as silence of the node.
	var unansweredCount atomic.Int64
	for unansweredCount.Add(1) <= probesPerSilenceTimeout {
		if err := clock.Sleep(ctx, silenceTimeout/probesPerSilenceTimeout); err != nil {
			return err
		}
		for _, address := range addresses {
			// Probes overlap, so that the late answer of an overloaded node counts.
			go func() {
				if probeNode(ctx, client, address, procedurePath) == nil {
					unansweredCount.Store(0)
				}
			}()
		}
	}
	return SilenceError{fmt.Sprintf("the node at %s has not answered for %s, and the outcome is unknown; repeat the command", addresses[0], silenceTimeout)}
}

// probeNode requests a path that does not exist, which every release answers without taking a lock.
func probeNode(ctx context.Context, client *rpc.Client, address, procedurePath string) error {
	ctx, cancel := context.WithTimeout(ctx, silenceTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+address+procedurePath+"/liveness", nil)
	if err != nil {
		return err
	}
	response, err := client.Do(request)
	if err != nil {
		return err
	}
	// A connection is reused only if its response has been read.
	_, _ = io.Copy(io.Discard, response.Body)
	return response.Body.Close()
}
