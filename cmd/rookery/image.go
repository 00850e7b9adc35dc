package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"rookery/internal/control/debian"
	"rookery/internal/control/warm"
	"rookery/internal/observe/insight"
	"rookery/internal/storage/image"
	"rookery/internal/storage/image/oci"
	"rookery/internal/storage/store"
)

func init() { commands = append(commands, imageCommand) }

func imageCommand() *cobra.Command {
	cmd := group("image", "Make and list the root file systems that chips run")
	cmd.Long = cmd.Short + ".\n\nThey are kept in the user's cache folder, or in $" + store.HomeVariable + "."
	cmd.AddCommand(imageDebianCommand(), imageImportCommand(), imagePullCommand(), imageWarmCommand(), &cobra.Command{
		Use:     "list",
		Aliases: []string{"ls"},
		Short:   "List the images",
		Args:    cobra.NoArgs,
		RunE:    func(*cobra.Command, []string) error { return listImages(os.Stdout) },
	}, &cobra.Command{
		Use:               "remove NAME",
		Aliases:           []string{"rm"},
		Short:             "Forget an image; chips that run it go on doing so",
		Args:              cobra.ExactArgs(1),
		ValidArgsFunction: completeImages,
		RunE: func(_ *cobra.Command, args []string) error {
			s, err := store.Default()
			if err != nil {
				return err
			}
			return s.RemoveName(args[0])
		},
	}, &cobra.Command{
		Use:   "prune",
		Short: "Free the disk of translations, and of all files that no image, chip or job needs",
		Args:  cobra.NoArgs,
		RunE:  func(cmd *cobra.Command, _ []string) error { return prune(cmd.Context()) },
	})
	return cmd
}

func imageDebianCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "debian NAME",
		Short:   "Make an image of Debian 13 for riscv64, with gcc, g++, make and apt (needs mmdebstrap)",
		Example: "  rookery image debian debian --with python3,cmake",
		Args:    cobra.ExactArgs(1),
	}
	with := cmd.Flags().StringSlice("with", nil, "add the packages `PKG,PKG`")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		ctx, stop := interruptible(cmd)
		defer stop()
		s, err := storeFor(args[0])
		if err != nil {
			return err
		}
		notes, err := debian.Make(ctx, debian.Options{Store: s, Name: args[0], With: *with, Waiting: showProgress})
		for line := range strings.Lines(strings.Join(notes, "\n")) { // one note is all that dpkg said
			say("%s", strings.TrimSuffix(line, "\n"))
		}
		return err
	}
	return cmd
}

func imageImportCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "import NAME DIR|FILE",
		Short: "Make an image from a folder, a tar archive, an OCI archive, or what `docker save` wrote",
		Example: `  rookery image import mine rootfs.tar.gz
  docker save mine | rookery image import mine /dev/stdin`,
		Args: cobra.ExactArgs(2),
	}
	cmd.Long = cmd.Short + "." + containerHelp
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		ctx, stop := interruptible(cmd)
		defer stop()
		defer showProgress("importing " + args[1])()
		return makeImage(ctx, args[0], func(s store.Store) (image.Hash, error) { return oci.Import(ctx, s, args[1]) })
	}
	return cmd
}

const containerHelp = `

Of a container's image, Rookery keeps the files with their owners and modes, and the environment. It must be for linux/riscv64.`

func imagePullCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "pull NAME REFERENCE",
		Short:   "Make an image from one in an OCI registry, with Docker's own credentials",
		Example: "  rookery image pull mine registry.example/team/builder:latest",
		Args:    cobra.ExactArgs(2),
	}
	cmd.Long = cmd.Short + "." + containerHelp
	// This reaches a registry that has no TLS, and gains nothing that could be measured. It is off because the password then goes in
	// the clear. Turn it on only on a network that you trust. See journal/bugs/a13-pull-sends-the-password-in-the-clear.md.
	insecure := cmd.Flags().Bool("insecure", false, "allow plain HTTP to other machines, and storage or a token service at another private address")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		ctx, stop := interruptible(cmd)
		defer stop()
		defer showProgress("pulling " + args[1])()
		return makeImage(ctx, args[0], func(s store.Store) (image.Hash, error) { return oci.Pull(ctx, s, args[1], *insecure) })
	}
	return cmd
}

func imageWarmCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:               "warm NAME",
		Short:             "Translate the programs of which an image carries profiles, as is done when it is made",
		Example:           "  rookery image warm debian\n  rookery image warm debian --save-image trained",
		Args:              cobra.ExactArgs(1),
		ValidArgsFunction: completeImages,
	}
	cmd.Long = cmd.Short + ".\n\nUse it after an upgrade or a prune, so that the first build is as fast as the second."
	saveAs := cmd.Flags().String("save-image", "", "first add the profiles that runs on this host have gathered, and keep that as the image `NAME`")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		ctx, stop := interruptible(cmd)
		defer stop()
		s, err := storeFor(cmp.Or(*saveAs, args[0]))
		if err != nil {
			return err
		}
		h, err := s.Named(args[0])
		if err == nil && *saveAs != "" {
			if h, err = warm.Carry(s, h); err == nil {
				err = s.SetName(*saveAs, h)
			}
		}
		if err != nil {
			return err
		}
		done := showProgress("translating " + args[0])
		used, err := warm.Translate(ctx, s, h)
		if done(); err == nil {
			say("the image has %d profiles that fit its programs", used)
		}
		return err
	}
	return cmd
}

// storeFor opens the store, once it is sure that an image can have that name there.
func storeFor(name string) (store.Store, error) {
	if err := store.CheckName(name); err != nil {
		return "", err
	}
	return store.Default()
}

func makeImage(ctx context.Context, name string, fill func(store.Store) (image.Hash, error)) error {
	s, err := storeFor(name)
	if err != nil {
		return err
	}
	h, err := fill(s)
	if err != nil {
		return err
	}
	tree, err := s.Disk().OpenTree(h)
	if err != nil {
		return err
	}
	if doubt := oci.Doubt(tree); doubt != "" {
		say("warning: %s", doubt)
	}
	if err := s.SetName(name, h); err != nil {
		return err
	}
	_, err = warm.Translate(ctx, s, h)
	return err
}

func listImages(w io.Writer) error {
	s, err := store.Default()
	if err != nil {
		return err
	}
	names, err := s.Names()
	if err != nil {
		return err
	}
	table := newTable(w)
	fmt.Fprintln(table, "NAME\tFILES\tSIZE\tHASH")
	var damaged []error // which must not hide the others
	for _, name := range names {
		h, err := s.Named(name)
		if err != nil {
			damaged = append(damaged, err)
			continue
		}
		tree, err := s.Disk().OpenTree(h)
		if err != nil {
			damaged = append(damaged, fmt.Errorf("image %q: %w", name, err))
			continue
		}
		var size int64
		for n := range image.Node(tree.Len()) {
			size += tree.Size(n)
		}
		printText(table, "%s\t%s\t%.1fM\t%.12s\n", name, insight.Grouped(uint64(tree.Len())), float64(size)/(1<<20), h)
	}
	return errors.Join(append(damaged, table.Flush())...)
}
