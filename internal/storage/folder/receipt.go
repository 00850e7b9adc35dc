package folder

import (
	"encoding/binary"
	"io"
	"math"
	"runtime"

	"golang.org/x/sys/unix"

	"rookery/internal/kernel/fs/foldermsg"
)

// Most calls leave no sign of who has made them: the host's rename, or its append of an equal line, looks like the job's. So a deputy
// (deputy.go) makes such a call, and writes a receipt for it, even if the server is killed meanwhile. It has the ledger's lock with
// the server's other descriptors, so the next server waits for it. spec/leases is the model.
//
// Invariant: the call of an intent that goes byReceipt is made only after a receipt with the intent's Time has been written.

// A receipt follows the Term in the ledger's term file. Its Result is what the call has returned, or calling.
type receipt struct{ Time, Result int64 }

const (
	receiptAt, resultAt = 8, 16
	calling             = math.MinInt64
)

// recordCall goes before call. It asks for a receipt if the host could make the same change, and nothing else would tell.
func (a *attempt) recordCall() error {
	if a.ledger.log == nil || a.intent.Marked || a.Stake < foldermsg.Contested && a.Op != foldermsg.Append {
		return a.recordWitness(noWitness, eitherWon)
	}
	return a.recordWitness(byReceipt, eitherWon)
}

// call is the caller for the call that makes a change. Only one may succeed after each record.
func (a *attempt) call(number uintptr, args ...any) (result int, err error) {
	if !a.widens {
		return a.callAs(a.shut != nil, number, args...)
	}
	err = widenedAll(a.shut, func(caller) (err error) {
		result, err = a.callAs(false, number, args...)
		return err
	})
	return result, err
}

func (a *attempt) callAs(overrides bool, number uintptr, args ...any) (int, error) {
	if a.intent.Witness != byReceipt && overrides {
		return overridingCall(number, args...)
	} else if a.intent.Witness != byReceipt {
		return plainCall(number, args...)
	}
	var pins runtime.Pinner
	defer pins.Unpin()
	term := int(a.ledger.termFile.Fd())
	begun, _ := binary.Append(nil, binary.NativeEndian, receipt{a.intent.Time, calling}) // it has a fixed size
	return retryFor(func() (int, error) {
		announce, call := newStep(&pins, unix.SYS_PWRITE64, term, begun, len(begun), receiptAt), newStep(&pins, number, args...)
		announce.vital = true
		steps := []*step{announce, call, newStep(&pins, unix.SYS_PWRITE64, term, &call.result, 8, resultAt)}
		if !overrides {
			runByDeputy(steps...)
		} else if err := runOverriding(steps...); err != nil {
			return 0, err
		}
		if _, err := announce.outcome(); err != nil {
			return 0, a.ledger.fail(err)
		}
		return call.outcome()
	})
}

// hearReceipt is hearWitness for a deputy's call. That stays undecided only if the deputy was killed too.
func (l *ledger) hearReceipt(i *intent) error {
	var r receipt
	if err := binary.Read(io.NewSectionReader(l.termFile, receiptAt, int64(binary.Size(r))), binary.NativeEndian, &r); err != nil && err != io.EOF {
		return err
	}
	switch i.Witness = noWitness; {
	case r.Time == i.Time && r.Result == calling:
	case r.Time == i.Time && r.Result >= 0:
		i.Winner, i.Appended = jobWon, i.Appended+int(r.Result)
	default:
		i.Winner = hostWon
	}
	return nil
}
