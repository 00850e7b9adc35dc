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
doc=$top/share/doc/rookery
for file in README.md CHANGELOG.md LICENSE docs/*.md docs/*.png docs/*.svg chips/*.toml chips/cores/*.toml guest/rookery.h guest/examples/*.c \
	deploy/README.md deploy/*.exp deploy/*.sbatch deploy/*.service guest/workloads/README.md internal/replication/README.md internal/storage/folder/README.md; do
	install -D -m 644 "$file" "$doc/$file"
done
# A link to what the archive lacks becomes text that names its place in the source.
find "$doc" -name '*.md' | while read -r page; do
	grep -o ']([^):#][^):#]*' "$page" | cut -c3- | sort -u | while read -r link; do
		target=$(realpath -m --relative-to "$doc" "${page%/*}/$link")
		[ -e "$doc/$target" ] || sed -Ei "s|\[([^][]*)\]\($link(#[^)]*)?\)|\1 (\`$target\` in the source)|g" "$page"
	done
done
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
