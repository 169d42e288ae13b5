// Package stories holds only tests. Each is a script for the simulator that
// steers a cluster into one race or one disaster, shows that it got there, and
// says what must happen next. The simulator's checkers run underneath, so every
// story also fails on any broken promise.
//
//	sealing_test.go   ending an epoch
//	disks_test.go     power cuts, and old, empty or damaged disks
//	voters_test.go    the same for the epoch store
//	replicas_test.go  changing the replicas
//	clients_test.go   retries and reads
//	watches_test.go   watches and cursors
//	leases_test.go    leases
//	members_test.go   an operator changes the cluster
//	losses_test.go    more is lost than the promises allow for
//	rebuild_test.go   the epoch store is lost too
//	heuristics_*      what each heuristic saves, in messages or in simulated time
//
// docs/contributing/testing.md lists the known ways to lose data, each with its story. To
// follow one message by message, run it with -tell.
package stories
