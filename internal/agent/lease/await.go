package lease

import "context"

// AwaitBarrier calls startBarrier for a reply that can confirm a commit, and blocks until its result.
func AwaitBarrier(ctx context.Context, startBarrier func(confirmsCommit bool, finish BarrierCallback)) error {
	answer := make(chan func(context.Context) error, 1)
	startBarrier(true, func(wait func(context.Context) error) { answer <- wait })
	select {
	case wait := <-answer:
		if wait != nil {
			if err := wait(ctx); err != nil {
				return err
			}
		}
	case <-ctx.Done():
	}
	return ctx.Err()
}
