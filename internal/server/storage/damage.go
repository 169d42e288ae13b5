package storage

import (
	"errors"
	"io"
	"io/fs"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/harborline/tideline/internal/server/storage/logfile"
)

// isDamage reports whether an error from opening or reading a file is about the file. File
// systems and devices have too many words for that to list, so it lists those that are
// about this process. An error from a write is never damage.
func isDamage(err error) bool {
	if errno, ok := errors.AsType[syscall.Errno](err); ok {
		switch errno {
		case syscall.EMFILE, syscall.ENFILE, syscall.ENOMEM, syscall.EAGAIN, syscall.EINTR,
			syscall.EACCES, syscall.EPERM, syscall.ENOSPC, syscall.EDQUOT:
			return false
		}
		return true
	}
	return errors.Is(err, logfile.ErrDamaged) || errors.Is(err, fs.ErrNotExist) ||
		errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF)
}

// isUnreadable also covers a file that the node may no longer read, which is no copy either.
func isUnreadable(err error) bool { return isDamage(err) || errors.Is(err, fs.ErrPermission) }

// Curing damage erases the evidence of it, and a later boot would take what the disk
// lacks as never written. So the directory has an empty file that says that it is sound,
// and loses that file before any cure. It is this way round because a full disk can
// still remove a file. A second file says the same of the log alone.
const (
	soundName    = "sound"
	soundLogName = "sound.log"
)

// soundness is what a Store knows of damage, from this boot and earlier ones.
type soundness struct {
	// finding is 0 while the disk is sound, and otherwise the latest value of findings.
	finding, findings atomic.Uint64
	// inLog is set if one of them has lost records for good, and unread has those that may not have.
	inLog  atomic.Bool
	unread unreadFiles
	// changing keeps clearDamage apart from a cure.
	changing sync.Mutex
}

func (s *soundness) lostRecords() bool { return s.inLog.Load() || s.unread.any() }

func (s *soundness) note() { s.finding.Store(s.findings.Add(1)) }

// loadSoundness takes up what earlier boots knew.
func (e *env) loadSoundness() error {
	_, err := e.dir.fs.Stat(e.dir.join(soundName))
	if err := e.loadUnread(err == nil); err != nil {
		return err
	}
	if isDamage(err) {
		e.sound.note()
		if _, err = e.dir.fs.Stat(e.dir.join(soundLogName)); isDamage(err) {
			e.sound.inLog.Store(true)
			return nil
		}
	}
	return err
}

// reportDamage records damage for this boot and later ones. Unless it returns nil, the
// evidence must be left as it is.
func (e *env) reportDamage(path string, why error) error {
	return e.cureDamage(path, why, func() error { return nil })
}

// cureDamage reports damage, and then runs cure, which must not wait for room.
// The path is a sidecar's only if its log file has lost nothing.
func (e *env) cureDamage(path string, why error, cure func() error) error {
	holdsRecords := func(name string) bool { return strings.HasPrefix(path, e.dir.join(name)) }
	if slices.ContainsFunc([]string{logDir, packsDir, manifestName}, holdsRecords) && !strings.HasSuffix(path, sidecarSuffix) {
		return e.cureFinding(path, why, cure, e.recordLoss)
	}
	return e.cureHarmless(path, why, cure)
}

// cureHarmless is cureDamage for a finding that costs no record.
func (e *env) cureHarmless(path string, why error, cure func() error) error {
	return e.cureFinding(path, why, cure, func() error { return nil })
}

func (e *env) recordLoss() error {
	e.sound.inLog.Store(true)
	return e.dir.remove(soundLogName)
}

// cureFinding has record say what the finding has cost, before the cure.
func (e *env) cureFinding(path string, why error, cure, record func() error) error {
	e.note.void()
	e.damage.Add(1)
	e.logger.Warn("found damage on the disk", "file", path, "error", why)
	e.sound.changing.Lock()
	defer e.sound.changing.Unlock()
	e.sound.note()
	// Until the cure has shown what is lost, the node may think that nothing is, and ask
	// for the damage to be cleared. A second finding makes that request out of date.
	defer e.sound.note()
	if err := record(); err != nil {
		return err
	}
	if err := e.removeSoundFile(); err != nil {
		return err
	}
	return cure()
}

func (e *env) removeSoundFile() error {
	if err := e.dir.remove(soundName); err != nil {
		return err
	}
	return e.dir.sync()
}

// clearDamage makes the disk sound, unless there has been a finding since the given one.
func (e *env) clearDamage(finding uint64) error {
	e.sound.changing.Lock()
	defer e.sound.changing.Unlock()
	if e.sound.finding.Load() != finding {
		return nil
	}
	var err error
	if log := e.dir.sub(logDir); e.sound.lostRecords() && !log.isMissing() && log.listingDamage() == nil {
		err = e.markLogDirectory() // It may have been emptied under this boot, and the next would find that again.
	}
	for _, name := range []string{soundLogName, soundName} {
		if err == nil && !e.dir.isBroken(name) {
			err = e.dir.replace(name, nil)
		}
	}
	if unread := e.sound.unread.matching(func(unreadFile) bool { return true }); err == nil && len(unread) > 0 {
		err = e.removeFlags(unread)
	}
	if isNoRoom(err) {
		return nil // The node will ask again.
	} else if err == nil {
		e.sound.unread.forgetTakenBack()
		e.sound.inLog.Store(false)
		e.sound.finding.CompareAndSwap(finding, 0)
	}
	return err
}
