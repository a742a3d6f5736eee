package httpproxy

import (
	"context"
	"net/http"
	"time"

	"siteshift.example/siteshift/internal/platform/clock"
	"siteshift.example/siteshift/internal/proxy/httpmessage"
)

// uploadIdleTimeout is how long a client may send nothing after an early response. It may be waiting for the end of
// a response without a Content-Length, which follows the upload.
const uploadIdleTimeout = 10 * time.Second

// finishUpload follows a complete response, which an instance may send before it reads the body. Clients stop
// sending at a status that rejects the request.
func (c *call) finishUpload(exchange httpmessage.ResponseBody) {
	if endsUpload(c.response.StatusCode) {
		return
	}
	if stream := c.body.stream; stream != nil && !stream.isFinished.Load() {
		_ = http.NewResponseController(c.writer).Flush() // A client that has left ends the upload too.
		ctx, cancel := context.WithCancel(c.request.Context())
		defer cancel()
		go func() {
			for count := stream.readEventCount.Load(); clock.Sleep(ctx, uploadIdleTimeout) == nil; count = stream.readEventCount.Load() {
				if count%2 == 1 && count == stream.readEventCount.Load() {
					_ = exchange.Close()
				}
			}
		}()
	}
	exchange.AwaitUpload()
}

func endsUpload(status int) bool {
	return httpmessage.IsUploadRejected(status) || status >= http.StatusInternalServerError
}
