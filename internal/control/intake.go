package control

import (
	"context"
	"log/slog"
	"net"
	"time"

	"siteshift.example/siteshift/internal/intake"
)

// listenRetryInterval separates the attempts to bind an OTLP address.
const listenRetryInterval = 5 * time.Second

// receiveTraces serves OTLP at address until ctx ends. No failure of it stops the node.
func receiveTraces(ctx context.Context, receiver *intake.Receiver, address string) {
	for {
		listener, err := net.Listen("tcp", address)
		if err == nil {
			err = receiver.Serve(ctx, listener)
		}
		if err != nil {
			slog.Error("the OTLP receiver is not serving", "address", address, "error", err)
		}
		if !waitForChange(ctx, listenRetryInterval) {
			return
		}
	}
}
