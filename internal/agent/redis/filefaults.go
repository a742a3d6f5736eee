package redis

import "sync/atomic"

// fileFaultHook, which only tests set, precedes each operation on the append-only files and their checksums. An error replaces the operation.
var fileFaultHook atomic.Pointer[func(path string) error]

func checkFileFault(path string) error {
	if hook := fileFaultHook.Load(); hook != nil {
		return (*hook)(path)
	}
	return nil
}

// callWithFaults returns operation(path), unless fileFaultHook fails.
func callWithFaults[Result any](operation func(path string) (Result, error), path string) (result Result, err error) {
	if err := checkFileFault(path); err != nil {
		return result, err
	}
	return operation(path)
}

// runWithFaults is callWithFaults for an operation without a result.
func runWithFaults(operation func(path string) error, path string) error {
	if err := checkFileFault(path); err != nil {
		return err
	}
	return operation(path)
}
