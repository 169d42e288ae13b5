# Large services are sent in pages of one state

A stock gRPC client takes no message over 4 MiB, so it could neither list nor watch 15,000 instances.
`DiscoverPages` and a watch's `pages` cut one state into messages of 1 MiB.
