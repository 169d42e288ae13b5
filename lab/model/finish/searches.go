package finish

import "github.com/harborline/tideline/lab/model"

// A flaw breaks one rule on purpose.
type flaw uint8

const (
	none flaw = iota
	oneMemberIsEnough
	hearingIsEnough
	endsAtTheCommit
	marksBeforeTheUpload
	lateReportsCount
	resumeVoidsNothing
	anEarlyResumeVoidsNothing
	markersAreDeleted
	oneNodeVoids
	markersOutliveTheirEra
)

var (
	delays     = config{writes: 1, finishes: 2, delays: 1}
	failovers  = config{writes: 1, finishes: 1, faults: 1, kinds: failover | handover}
	coldStarts = config{writes: 1, finishes: 1, faults: 1, kinds: coldStart | recovery}
	aCopy      = config{writes: 1, finishes: 1, faults: 1, kinds: oldCopy}
	aStray     = config{writes: 1, finishes: 1, stray: true}
)

// Searches has those of the real rules, and then one for each flaw, within the bounds of one of them.
var Searches = []model.Search{
	delays.search("delays", none),
	failovers.search("failovers", none),
	coldStarts.search("cold-starts", none),
	aCopy.search("a-copy", none),
	aStray.search("a-stray-directory", none),
	{Name: "finish/a-fault-and-a-delay", Explore: config{writes: 1, finishes: 2, faults: 1, delays: 1, kinds: failover | handover | coldStart | recovery}.explore},
	{Name: "finish/two-faults", Explore: config{writes: 1, finishes: 1, faults: 2, kinds: failover | handover | coldStart | recovery}.explore},
	{Name: "finish/two-writes", Explore: config{writes: 2, finishes: 2, faults: 1, kinds: failover | handover | coldStart | recovery}.explore},
	{Name: "finish/limit/a-copy-that-has-uploaded-nothing", Unsafe: true, Quick: true, Explore: config{writes: 1, finishes: 1, faults: 1, kinds: oldCopy, noException: true}.explore},
	failovers.search("flaw/one-member-is-enough", oneMemberIsEnough),
	coldStarts.search("flaw/hearing-is-enough", hearingIsEnough),
	failovers.search("flaw/ends-at-the-commit", endsAtTheCommit),
	failovers.search("flaw/marks-before-the-upload", marksBeforeTheUpload),
	delays.search("flaw/late-reports-count", lateReportsCount),
	delays.search("flaw/resume-voids-nothing", resumeVoidsNothing),
	coldStarts.search("flaw/an-early-resume-voids-nothing", anEarlyResumeVoidsNothing),
	delays.search("flaw/markers-are-deleted", markersAreDeleted),
	aStray.search("flaw/one-node-voids", oneNodeVoids),
	aCopy.search("flaw/markers-outlive-their-era", markersOutliveTheirEra),
}

func (c config) search(name string, f flaw) model.Search {
	c.flaw = f
	return model.Search{Name: "finish/" + name, Unsafe: f != none, Quick: true, Explore: c.explore}
}
