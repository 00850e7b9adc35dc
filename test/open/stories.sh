# For the reproducers of stale builds. Each story is a function, which begins in a directory that has the folder p. That has a Makefile
# with the rule `out: src`, and "old" in src. It ends with a make, after which out must hold "new". With LINUX=1 the host runs the jobs itself.
work=$(mktemp -d) || exit 2
rk() { timeout -s KILL 50 "$ROOKERY" "$@"; }
trap 'ROOKERY_HOME=$work/A rk down --state "$work/chip" >/dev/null 2>&1 || kill $! 2>/dev/null; wait; rm -rf "$work"' EXIT
host() { sleep 0.05; (cd p && sh -ec "$1") || exit 2; sleep 0.05; }
client() { ROOKERY_HOME=$work/$1 rk "$2" --connect "$address" --key "$work/chip.toml.key" "${@:3}" </dev/null || exit 2; }
job() { if [ "$LINUX" ]; then host "$2"; else client "$1" exec --dir p sh -ec "$2"; fi; } # the store, and a script
# A job that begins now and runs at `finish`.
begin() { script=$1; [ "$LINUX" ] || id=$(client A exec --dir p --detach sh -c "read line; $1") || exit 2; }
# A job that runs now, and whose files come back at `finish`.
ran() {
	if script=:; [ "$LINUX" ]; then host "$1"; return; fi
	id=$(client A exec --dir p --detach sh -c "$1; touch /tmp/ran") || exit 2
	client A exec sh -c 'until rm /tmp/ran 2>/dev/null; do sleep 0.02; done'
}
finish() { if [ "$LINUX" ]; then host "$script"; else client A attach "$id"; fi; }

# play takes the names of stories, and exits.
play() {
	if [ ! "$LINUX" ]; then
		address=127.0.0.1:$(python3 -c 'import socket; s = socket.socket(); s.bind(("127.0.0.1", 0)); print(s.getsockname()[1])')
		printf "[[cores]]\ntype = 'a'\ncount = 3\n[[hosts]]\nname = 'h'\naddress = '$address'\n" >"$work/chip.toml"
		# The host serves all the stories, so it has as long as the whole script has in TestOpenBugs.
		ROOKERY_HOME=$work/H timeout -s KILL 600 "$ROOKERY" host --state "$work/chip" --chip "$work/chip.toml" --name h --image "$IMAGE" --durability crash >"$work/log" 2>&1 &
		until grep -qs ready "$work/log"; do kill -0 $! || { cat "$work/log"; exit 2; }; sleep 0.1; done
	fi
	for story; do
		mkdir -p "$work/$story/p" && cd "$work/$story" || exit 2
		host 'echo old >src; printf "out: src\n\tcat src >out\n" >Makefile'
		$story
		[ "$(cat p/out)" = new ] || stale="$stale $story"
	done
	[ "$stale" ] || { echo "ok: every make built what had changed"; exit 0; }
	echo "BUG: make ended with 0 and left a stale product in:$stale"; exit 1
}
