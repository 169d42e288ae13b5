package workload

// Calm takes out what the floor can't serve, so that it and the nodes can be given the same load.
func (w *Workload) Calm() {
	w.Events, w.Links, w.Replays, w.Executions = nil, nil, Replays{}, Executions{}
	for i := range w.Registrations {
		w.Registrations[i].Abandon = 0
	}
}
