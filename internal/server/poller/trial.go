package poller

import (
	"os"
	"strconv"
	"time"
)

var BeatTimes = func() time.Duration { n, _ := strconv.Atoi(os.Getenv("BEAT")); return time.Duration(n) }()
var Space = func() time.Duration { n, _ := strconv.Atoi(os.Getenv("SPACE")); return time.Duration(n) * time.Millisecond }()
var Uncounted = os.Getenv("UNCOUNTED") != ""
