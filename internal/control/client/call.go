package client

import (
	"context"
	"errors"

	"connectrpc.com/connect"

	"siteshift.example/siteshift/internal/transport/rpc"
)

// CallWithoutTimeout sends request to one control node that has just answered. It is for procedures that take
// too long to be sent to several. It returns a SilenceError if that node, or an agent that it waits for, stops answering.
func CallWithoutTimeout[Request, Response any](ctx context.Context, c *Client, procedure rpc.Unary[Request, Response], request *Request) (*Response, error) {
	if _, err := c.GetStatus(ctx); err != nil {
		return nil, err
	}
	address := c.allNodes.GetPreferredAddress()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go func() { cancel(waitForSilence(ctx, c.api, []string{address}, procedure.Path)) }()
	response, err := procedure.Call(ctx, c.api, address, request)
	if silence, found := errors.AsType[SilenceError](context.Cause(ctx)); found && err != nil {
		return nil, silence
	}
	if answer, found := errors.AsType[*connect.Error](err); found && connect.IsWireError(err) {
		if answer.Code() == connect.CodeDeadlineExceeded {
			return nil, SilenceError{answer.Message()}
		}
		return nil, errors.New(answer.Message())
	}
	return response, err
}
