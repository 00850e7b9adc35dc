package chip

import (
	"context"
	"errors"
	"fmt"

	"rookery/internal/kernel/fs/foldermsg"
	"rookery/internal/kernel/job/message"
	"rookery/internal/storage/folder"
)

// NameFolders asks the gateway which Folders a new job is to have for its directories. The link is to be closed once they are shared.
func (c *Chip) NameFolders(ctx context.Context, dirs []folder.Identity) (names []foldermsg.Folder, _ folder.Link, _ error) {
	const spares = 64
	own, question := c.folderAccount(), foldermsg.ChooseAccount{}
	for number := range uint32(spares) {
		question.Among = append(question.Among, own.Spare(number, c.Kernels()))
	}
	for _, dir := range dirs {
		question.Tops = append(question.Tops, dir.Way[0])
	}
	account, link, err := c.chooseAccount(ctx, question, dirs)
	for _, top := range question.Tops {
		names = append(names, foldermsg.Folder{Account: account, Top: top})
	}
	return names, link, err
}

// CheckCopies fails if a job's Folders must not be served from some directories for now.
func (c *Chip) CheckCopies(ctx context.Context, names []foldermsg.Folder, dirs []folder.Identity) error {
	question := foldermsg.ChooseAccount{Attaches: true}
	for i, name := range names {
		if question.Tops = append(question.Tops, name.Top); dirs[i].Way[0] != name.Top {
			question.Among = []foldermsg.Account{name.Account}
		}
	}
	if question.Among == nil {
		return nil
	}
	_, link, err := c.chooseAccount(ctx, question, dirs)
	if err == nil {
		link.Close()
	}
	return err
}

// chooseAccount leaves the link open, unless it fails.
func (c *Chip) chooseAccount(ctx context.Context, question foldermsg.ChooseAccount, dirs []folder.Identity) (foldermsg.Account, folder.Link, error) {
	for _, dir := range dirs {
		question.Views, question.Ways = append(question.Views, dir.View), append(question.Ways, dir.Way)
		question.Born = append(question.Born, dir.Born)
	}
	for {
		link, err := c.dialGateway(ctx, question.Among[0])
		if err != nil {
			return 0, nil, err
		}
		account, err := askAccount(ctx, link, question)
		if err == nil {
			return account, link, nil
		}
		if link.Close(); err != folder.ErrExpired {
			return 0, nil, err
		}
	}
}

// A FolderError refuses the directory that has an index.
type FolderError struct {
	error
	Index int
}

var errEnclosed = errors.New("it is not the job's first folder, and another job works in it or above one of the two: try again when that has been collected (see `rookery jobs`)")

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
		if len(m.OtherMounts) > 0 {
			return 0, FolderError{foldermsg.ErrOtherMounts, m.OtherMounts[0]}
		} else if len(m.Enclosed) > 0 {
			return 0, FolderError{errEnclosed, m.Enclosed[0]}
		}
		return question.Among[m.Index], nil
	}
	return 0, fmt.Errorf("the kernel sent an unexpected %T", answer)
}
