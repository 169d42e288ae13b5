# Disks are evened out by swapping shards' homes, on request
