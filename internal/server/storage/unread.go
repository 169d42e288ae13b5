package storage

import (
	"fmt"
	"strings"
	"sync"
)

// Two disks that say that they have lost records keep a shard down until an operator accepts a loss. But a log file or a
// pack that fails now may read whole later, and the disk has then lost nothing by it. So such a finding is kept
// as an empty file of its own, whose name says what would take it back.

const unreadPrefix = "unread-"

// An unreadFile is a finding that can be taken back.
type unreadFile struct {
	// name is that of a log file or a pack, without its folder.
	name string
	// intact is how many bytes of good batches a log file had, or 0 if that is unknown.
	intact int64
}

func (u unreadFile) flag() string { return fmt.Sprintf("%s%d-%s", unreadPrefix, u.intact, u.name) }

// unreadFiles has the findings that stand.
type unreadFiles struct {
	mu sync.Mutex
	// flagged is false for one that has been taken back, until the node's next turn.
	flagged map[unreadFile]bool
}

func (u *unreadFiles) set(file unreadFile, flagged bool) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.flagged == nil {
		u.flagged = make(map[unreadFile]bool)
	}
	u.flagged[file] = flagged
}

func (u *unreadFiles) any() bool {
	u.mu.Lock()
	defer u.mu.Unlock()
	return len(u.flagged) > 0
}

// matching returns some of those that are flagged.
func (u *unreadFiles) matching(match func(unreadFile) bool) (files []unreadFile) {
	u.mu.Lock()
	defer u.mu.Unlock()
	for file, flagged := range u.flagged {
		if flagged && match(file) {
			files = append(files, file)
		}
	}
	return files
}

func (u *unreadFiles) has(name string) bool {
	return len(u.matching(func(file unreadFile) bool { return file.name == name })) > 0
}

func (u *unreadFiles) forgetTakenBack() {
	u.mu.Lock()
	defer u.mu.Unlock()
	for file, flagged := range u.flagged {
		if !flagged {
			delete(u.flagged, file)
		}
	}
}

// loadUnread takes up the findings of earlier boots. A sound disk has none, but an earlier release may have left their flags.
func (e *env) loadUnread(sound bool) error {
	names, err := e.dir.fs.List(e.dir.path)
	for _, name := range names {
		var file unreadFile
		if _, err := fmt.Sscanf(strings.TrimPrefix(name, unreadPrefix), "%d-%s", &file.intact, &file.name); err == nil && name == file.flag() && !strings.HasSuffix(name, tempSuffix) {
			if sound {
				_ = e.dir.remove(name) // The next start tries again.
			} else {
				e.sound.unread.set(file, true)
			}
		}
	}
	return err
}

// cureUnread is cureDamage for a file that may yet read whole.
func (e *env) cureUnread(path string, file unreadFile, why error, cure func() error) error {
	return e.cureFinding(path, why, cure, func() error {
		e.sound.unread.set(file, true)
		err := e.dir.replace(file.flag(), nil)
		if isNoRoom(err) || isNoDescriptor(err) {
			return e.recordLoss()
		}
		return err
	})
}

// takeBack ends the findings that a read has disproved. What it found must be in Held by then.
func (e *env) takeBack(disproved func(unreadFile) bool) error {
	e.sound.changing.Lock()
	defer e.sound.changing.Unlock()
	files := e.sound.unread.matching(disproved)
	if len(files) == 0 {
		return nil
	}
	e.logger.Info("a file that seemed damaged can be read whole", "file", files[0].name)
	// Between turns, or one could see the shorter Held, and then no loss.
	defer e.deliver(e.sound.unread.forgetTakenBack)
	return e.removeFlags(files)
}

// removeFlags needs the lock for changing the disk's soundness.
func (e *env) removeFlags(files []unreadFile) error {
	for _, file := range files {
		if err := e.dir.remove(file.flag()); err != nil {
			return err
		}
		e.sound.unread.set(file, false)
	}
	return e.dir.sync()
}
