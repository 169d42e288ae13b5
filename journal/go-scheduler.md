# Long-lived goroutines pass through Go's scheduler, and are not locked to threads

Go's monitor thread and its scheduler took 9% of a busy node's CPU.
