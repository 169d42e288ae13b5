package operation

import (
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/access"
	"github.com/harborline/tideline/internal/protocol/machine"
)

// exportPageBytes ends a page of a machine's entries, at the next change of name.
const exportPageBytes = 1 << 20

// Backup returns the rows that put a machine.Durable in backups.
func Backup(m *machine.Definition, since api.ClusterVersion) []*Operation {
	return []*Operation{
		{Name: "back up " + m.Name, Is: Query(m.Name + api.ExportSuffix), Machine: m,
			About: WholeShard, Right: access.Read, Priority: Reads, Cost: Walk, forBackup: true},
		{Name: "restore " + m.Name, Is: Command(m.Name + api.ImportSuffix), Machine: m, Since: since, Check: checkImport,
			About: WholeShard, Right: access.Admin, Priority: Changes, Restores: true, MaxArgs: api.MaxBatchBytes, forBackup: true},
	}
}

// BackedUp returns the names of the machines that have those rows, in the order in which they are restored.
func BackedUp() (names []string) {
	for _, op := range table {
		if op.forBackup && op.Restores {
			names = append(names, op.Machine.Name)
		}
	}
	return names
}

func checkImport(r *api.Request) error {
	if err := api.CheckName("entry", r.Write.Name); err != nil {
		return err
	}
	return new(api.BackupPart_State).UnmarshalVT(r.Write.Command.Args)
}

// Propose has the operation's machine judge a write of this kind.
func (op *Operation) Propose(m machine.Machine, w machine.Write) machine.Proposal {
	if !op.forBackup {
		return m.Propose(w)
	}
	entry := new(api.BackupPart_State)
	if err := entry.UnmarshalVT(w.Command.Args); err != nil {
		panic(err) // checkImport has decoded it.
	}
	return m.(machine.Durable).Import(w, entry)
}

// Lookup has the operation's machine answer a look-up of this kind.
func (op *Operation) Lookup(m machine.Machine, l *api.Lookup, answer *api.Response) {
	if !op.forBackup {
		m.Lookup(l, answer)
		return
	}
	last := ""
	for entry := range m.(machine.Durable).Export(string(l.Command.Args)) {
		if len(answer.Result) >= exportPageBytes && entry.Name != last {
			return
		}
		encoded, _ := entry.MarshalVT() // It can't fail.
		answer.Result, last = protowire.AppendBytes(answer.Result, encoded), entry.Name
	}
}
