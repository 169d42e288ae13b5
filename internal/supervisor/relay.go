package supervisor

import (
	"os"
	"os/signal"
	"syscall"
)

// relaySignals passes on the signals that programs take as orders, such as to reload, until stop is called.
// One that is ignored, as under nohup, stays so.
func relaySignals(to *os.Process) (stop func()) {
	relayed := []os.Signal{syscall.SIGHUP, syscall.SIGUSR1, syscall.SIGUSR2}
	signals := make(chan os.Signal, len(relayed))
	for _, sig := range relayed {
		if !signal.Ignored(sig) {
			signal.Notify(signals, sig)
		}
	}
	go func() {
		for sig := range signals {
			_ = to.Signal(sig) // It fails only if the process has exited.
		}
	}()
	return func() {
		signal.Stop(signals)
		close(signals)
	}
}
