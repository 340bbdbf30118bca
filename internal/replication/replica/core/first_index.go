package core

import "bytes"

// skippingVersion is that of a log that SkipIndexes has started. It is fixed, so that every member has the same.
const skippingVersion = 4

// SkipIndexes starts an empty log at firstIndex, as if its genesis were restored from a backup. The history then
// refuses the cursors from 2 up to firstIndex. It changes nothing once that is done, and completes an interrupted call.
func (a *Applier) SkipIndexes(firstIndex uint64) error {
	if a.position.Index >= firstIndex {
		return nil
	}
	if a.position.Index == 0 {
		a.position.Index, a.position.Term, a.position.Version = 1, 1, skippingVersion
		a.store.History.BeginEntry(1, 0, 0)
		if err := a.store.History.EndEntry(); err != nil {
			return err
		}
		if err := a.BeginSnapshot()(); err != nil {
			return err
		}
	}
	var exported bytes.Buffer
	if err := a.store.ExportSnapshot(&exported); err != nil {
		return err
	}
	staged, err := a.store.ImportSnapshot(&exported)
	if err != nil {
		return err
	}
	if err := staged.Rebase(firstIndex); err != nil {
		staged.Discard()
		return err
	}
	return a.Install(staged)
}
