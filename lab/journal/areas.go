package journal

// keyDecisions head the index, in the order in which a newcomer should read them.
var keyDecisions = []struct{ name, why string }{
	{"protocol", "Epochs, seals and the one Raft group that records them."},
	{"simulator", "The real protocol code runs from a seed, under faults."},
	{"storage", "All of a node's shards share one log and its syncs."},
	{"packs", "How a long history stays quick to search, remove and copy."},
	{"renewals", "Why a renewal writes nothing to disk."},
	{"unheard-leases", "How dead instances leave the lists on time, though an outage evicts no live one."},
	{"detecting-by-the-stream", "How a failure is noticed in about 20 ms."},
	{"hedging-to-the-successor", "Why clients need not wait to learn of a new writer."},
	{"flow-control", "What keeps an overloaded cluster working."},
	{"socket-threads", "How a single-threaded protocol uses many cores."},
}

// areas group the other decisions. One that no area names is listed after them all.
var areas = []struct{ heading, names string }{
	{"Replication and restarts", `agreed-takeover fencing-the-restart-check five-replicas founding-by-command handover
		leaping-after-a-doubtful-end old-epochs proving-a-disk-after-a-crash second-failure shortening-rule-8
		skipping-between-epochs takeover`},
	{"Failure detection and failover", `bad-links failing-over-at-peak limping links-after-a-partition placing-writers-by-load
		pushing-routes reacting standbys-and-the-alarm suspicion-timeout the-clients-rush the-longer-failover`},
	{"Speed and scale", `a-nodes-fixed-cost packets-between-nodes relayed-packets
		appends-without-allocations closed-loops cost-of-a-round datagrams dividing-the-turn go-scheduler
		pacing-by-need prefetching rounds scaling-out several-loops short-of-cpu ten-times-harborline where-the-time-goes`},
	{"Overload and limits", `bounding-a-shards-state budgets exchanges one-budget overloaded-followers pacing-writes
		renewals-behind-appends shedding sparse-links two-rules-for-room`},
	{"Storage, retention and repair", `cheap-packing homes-by-bytes limit-and-tenants long-runs namespaces pack-format
		quick-repair recycled-log-files removals-and-a-quotas-trim
		removing-records repair-and-room scrub-period steady-packing trimming-by-exact-counts`},
	{"Backups and the archive", `archive archive-eras archive-trash backup backup-at-one-moment backups-that-keep-up
		finishing-the-archive other-histories-in-the-archive restoring-above-the-floor restoring-heads salvage`},
	{"Disaster recovery", `confirming-a-recovery doubt-after-a-loss moving-disks notices-of-histories one-history-serves
		rebuilding-the-epoch-store recovering-by-command standby`},
	{"Leases, locks and discovery", `doubt fences instance-health large-services locks-are-queues names-in-dns
		package-renewals renewing-in-batches stopping-a-locks-command xds`},
	{"Watches, groups and timers", `acknowledged-batches consumer-groups group-recaps herd long-tasks prefix-subscriptions
		timers who-serves-watches`},
	{"Clients and APIs", `behind-a-load-balancer forwarding gateway grpc-batches grpc-standby idempotency-keys
		late-keyed-attempts late-requests names one-front-end packages-for-other-languages pipelines producers-in-pipelines
		relay sessions-over-framed-tcp the-go-clients-cost ways-in writes-say-what-they-replace`},
	{"Security and operations", `authority-lapses formats-that-can-grow oldest-release plain-switches probes reading-input
		seeing-tenants stamps tokens what-status-counts why-is-it-slow`},
	{"Code structure", `cutting-the-node request-package state-machines`},
	{"Testing, measuring and documents", `amended-promises checking-every-record checking-on-many-cores
		ci-in-lanes comparing-with-rivals faults-without-root
		heuristics modelling-recovery modelling-the-restart-check sweep the-manual thin-clients-and-the-floor`},
}
