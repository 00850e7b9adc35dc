# Sourced first by `run`. It starts the script again in namespaces of its own, so that no process, port or file outlives it.
here=$(cd "$(dirname "$0")" && pwd)
if [ -z "${WORK:-}" ]; then
  WORK=$(mktemp -d) || exit 2
  export WORK ROOKERY=$(realpath "$ROOKERY")
  [ "$(id -u)" = 0 ] || as_root=--map-root-user
  timeout -k 5 280 unshare ${as_root:-} --ipc --net --mount --pid --fork --kill-child --mount-proc "$here/run"
  status=$?
  chmod -R u+rwx "$WORK" 2>/dev/null; rm -rf "$WORK"
  case $status in 0) exit 0 ;; 11) exit 1 ;; 12) exit 2 ;; *) echo "could not tell: the script ended with $status"; exit 2 ;; esac
fi
cd "$WORK" && ip link set lo up && mkdir tmp || exit 12
unset ROOKERY_STATE
export ROOKERY_HOME=$WORK/store TMPDIR=$WORK/tmp
ok() { echo "ok: $*"; exit 0; }
bug() { echo "BUG: $*"; exit 11; }
unsure() { echo "could not tell: $*"; exit 12; }
is_control() { [ "${CONTROL:-}" = 1 ]; }
rk() { timeout 120 "$ROOKERY" "$@"; }

: "${OLD_ROOKERY:?name a binary of release 0.3.0}"
