package chip

import (
	"context"
	"errors"
	"fmt"
	"os"

	"rookery/internal/kernel/fs/foldermsg"
	"rookery/internal/kernel/job/message"
	"rookery/internal/storage/folder"
)

// NameFolders asks the gateway which Folders a new job is to have for its directories. The link is to be closed once they are shared.
func (c *Chip) NameFolders(ctx context.Context, dirs []*os.File) (names []foldermsg.Folder, _ folder.Link, _ error) {
	const spares = 64
	own, question := c.folderAccount(), foldermsg.ChooseAccount{}
	for number := range uint32(spares) {
		question.Among = append(question.Among, own.Spare(number, c.Kernels()))
	}
	for _, dir := range dirs {
		top, err := folder.IDOf(dir)
		if err != nil {
			return nil, nil, err
		}
		question.Tops = append(question.Tops, top)
	}
	for {
		link, err := c.dialGateway(ctx, question.Among[0])
		if err != nil {
			return nil, nil, err
		}
		account, err := askAccount(ctx, link, question)
		if err == nil {
			for _, top := range question.Tops {
				names = append(names, foldermsg.Folder{Account: account, Top: top})
			}
			return names, link, nil
		}
		if link.Close(); err != folder.ErrExpired {
			return nil, nil, err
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
