package storage

import "errors"

// A log directory that was removed or emptied looks like one that never had records, and the node
// would take what it lacks as never written. So it holds an empty file that the Store never removes.
// Another, outside it, says that it has one: an older or full data directory may not.
const (
	markerName = "marker"
	markedName = "log-has-marker"
)

var errLogGone = errors.New("it has been removed or emptied")

// checkLogDirectory reports the loss of a member's whole log, before Open makes the directory again.
func (e *env) checkLogDirectory() error {
	log := e.dir.sub(logDir)
	if log.isMissing() || log.sub(markerName).isMissing() && !e.dir.sub(markedName).isMissing() {
		return e.reportDamage(log.path, errLogGone)
	}
	return nil
}

// markLogDirectory makes the markers, room permitting.
func (e *env) markLogDirectory() error {
	log := e.dir.sub(logDir)
	if log.sub(markerName).isMissing() {
		if err := e.mark(log, markerName); err != nil {
			return err
		}
	}
	if _, err := log.fs.Stat(log.join(markerName)); err != nil {
		return e.dir.remove(markedName)
	}
	if e.dir.sub(markedName).isMissing() {
		return e.mark(e.dir, markedName)
	}
	return nil
}

func (e *env) mark(dir directory, name string) error {
	if e.space.isFull() {
		return nil
	}
	if err := dir.replace(name, nil); !isNoRoom(err) {
		return err
	}
	return nil
}
