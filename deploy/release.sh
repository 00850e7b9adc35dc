#!/bin/sh
# Builds the release archive, rookery-VERSION-linux-ARCH.tar.gz, in the folder $1 or the current one, and prints its path.
# The archive is laid out like /usr/local. The same source and Go version give the same bytes.
set -eu
into=$(realpath -e "${1:-.}")
cd "$(dirname "$0")/.."
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
umask 022

CGO_ENABLED=0 go build -trimpath -buildvcs=false -o "$work/rookery" ./cmd/rookery
version=$("$work/rookery" version | sed 's/^rookery version \([^+]*\)+.*/\1/')
name=rookery-$version-linux-$(go env GOARCH)
top=$work/$name

install -D -m 755 -t "$top/bin" "$work/rookery"
ln -s rookery "$top/bin/rookery-riscv64"
install -D -m 644 -t "$top/include" guest/rookery.h
install -D -m 644 -t "$top/share/doc/rookery" README.md CHANGELOG.md LICENSE
install -D -m 644 -t "$top/share/doc/rookery/docs" docs/*.md docs/*.png
install -D -m 644 -t "$top/share/doc/rookery/chips" chips/*.toml
install -D -m 644 -t "$top/share/doc/rookery/deploy" deploy/*.exp deploy/*.sbatch deploy/*.service
completion() {
	"$work/rookery" completion "$1" >"$work/completion"
	install -D -m 644 "$work/completion" "$top/share/$2"
}
completion bash bash-completion/completions/rookery
completion zsh zsh/site-functions/_rookery
completion fish fish/vendor_completions.d/rookery.fish

tar -C "$work" --sort=name --owner=0 --group=0 --numeric-owner --mtime="@${SOURCE_DATE_EPOCH:-946684800}" -czf "$work/$name.tar.gz" "$name"
mv "$work/$name.tar.gz" "$into/"
echo "$into/$name.tar.gz"
