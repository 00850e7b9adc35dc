package chip

import (
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"os"

	"rookery/internal/kernel/fs/foldermsg"
	"rookery/internal/kernel/job/message"
	"rookery/internal/storage/folder"
)

// nameFolder asks the gateway which Folder a new job is to have for a directory. The answer stands until the link is closed.
func (c *Chip) nameFolder(ctx context.Context, dir *os.File) (foldermsg.Folder, folder.Link, error) {
	survey, err := folder.SurveyOf(dir)
	if err != nil {
		return foldermsg.Folder{}, nil, err
	}
	question := foldermsg.ChooseAccount{Among: c.accountsFor(survey), Top: survey.Top, Approach: survey.Approach}
	for {
		link, err := c.dialGateway(ctx, question.Among[0])
		if err != nil {
			return foldermsg.Folder{}, nil, err
		}
		account, err := askAccount(ctx, link, question)
		if err == nil {
			return foldermsg.Folder{Account: account, Top: survey.Top}, link, nil
		}
		if link.Close(); err != folder.ErrExpired {
			return foldermsg.Folder{}, nil, err
		}
	}
}

func askAccount(ctx context.Context, link folder.Link, question foldermsg.ChooseAccount) (foldermsg.Account, error) {
	if err := link.Send(ctx, question); err != nil {
		return 0, err
	}
	answer, err := link.Receive(ctx)
	if err != nil {
		return 0, err
	}
	switch m := answer.(type) {
	case message.Refused:
		return 0, errors.New(m.Reason)
	case foldermsg.AccountChosen:
		if m.Index < 0 {
			return 0, errors.New("too many of this user's jobs have been attached in other folders than their own: wait for some to end")
		}
		return question.Among[m.Index], nil
	}
	return 0, fmt.Errorf("the kernel sent an unexpected %T", answer)
}

// accountsFor gives a few that all jobs try in turn, and one that only those try which reach a directory in the same way.
// Read-only mounts have their own, since what is cached of a file says whether it may be written.
func (c *Chip) accountsFor(survey folder.Survey) (accounts []foldermsg.Account) {
	const common = 8
	own, first := c.folderAccount(), uint32(0)
	if survey.ReadOnly {
		first = common
	}
	for number := first; number < first+common; number++ {
		accounts = append(accounts, own.Spare(number, c.Kernels()))
	}
	rare := 2*common + crc32.ChecksumIEEE(fmt.Append(nil, survey))%(foldermsg.MostSpares-2*common)
	return append(accounts, own.Spare(rare, c.Kernels()))
}
