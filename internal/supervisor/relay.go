package supervisor

import (
	"context"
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

// BeforeCommand is for a holder's wait for its lease. An order to reload is then for nobody, and must not end the holder.
// So SIGHUP ends the context only if it has cost the process its terminal. Call stop once the command has ended.
func BeforeCommand(ctx context.Context) (_ context.Context, stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	signals, hadTerminal := make(chan os.Signal, 1), hasTerminal()
	if !signal.Ignored(syscall.SIGHUP) {
		signal.Notify(signals, syscall.SIGHUP)
	}
	go func() {
		for range signals {
			if hadTerminal && !hasTerminal() {
				cancel()
			}
		}
	}()
	return ctx, func() {
		signal.Stop(signals)
		close(signals)
		cancel()
	}
}

func hasTerminal() bool {
	terminal, err := os.OpenFile("/dev/tty", os.O_RDONLY|syscall.O_NONBLOCK, 0)
	if err == nil {
		terminal.Close()
	}
	return err == nil
}
