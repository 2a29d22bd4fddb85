#!/bin/sh
# Plants each bug in turn, and reports how many histories it took to catch it.
# The tree is never changed: the compiler is handed a patched copy of one file.
#
#   lab/sim/testdata/planted/run.sh [PATCH...]
set -eu
here=$(cd "$(dirname "$0")" && pwd)
root=$(cd "$here/../../../.." && pwd)
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
[ $# -gt 0 ] || set -- "$here"/*.patch

go -C "$root" test -c -o "$work/sound" ./lab/sim
missed=0
start=$PWD
cd "$root/lab/sim" # where the tests find their testdata
for bug in "$@"; do
	bug=$(cd "$start" && realpath "$bug")
	file=$root/$(sed -n 's|^+++ b/||p' "$bug")
	patch -s -o "$work/planted.go" "$file" "$bug"
	printf '{"Replace": {"%s": "%s"}}' "$file" "$work/planted.go" >"$work/overlay.json"
	go -C "$root" test -c -overlay "$work/overlay.json" -o "$work/sim" ./lab/sim
	caught=
	case $file in
	*/internal/crdt/*) # Tales of the merge alone are far quicker, and try more kinds of race.
		tales="-test.run TestTales\$ -tales ${TALES:-5000}"
		if ! "$work/sim" $tales >"$work/out" 2>&1; then
			[ -e "$work/tales-pass" ] || { "$work/sound" $tales >/dev/null && touch "$work/tales-pass"; }
			[ ! -e "$work/tales-pass" ] || caught="by a tale: $(grep -m 1 -v '^\s*[a-d][: ]\|failed like\|FAIL' "$work/out" | sed 's/^ *//' | cut -c 1-90)"
		fi
		;;
	esac
	if [ -z "$caught" ]; then
		"$work/sim" -test.run 'TestHistories$' -test.timeout 1h -histories "${HISTORIES:-5000}" >"$work/out" 2>&1 || true
		# Seeds count from 1, so the lowest to fail is the number of histories needed.
		caught=$(sed -n 's/^.*: seed \([0-9]*\): at [^ ]* /\1 /p' "$work/out" | sort -n | head -n 1 | cut -c 1-100)
		# A history that fails without the planted bug too shows nothing about it.
		if [ -n "$caught" ] && ! "$work/sound" -test.run 'TestHistories$' -seed "${caught%% *}" -histories 1 >/dev/null; then
			echo "seed ${caught%% *} fails with no bug planted" >&2
			caught=
		fi
	fi
	printf '%-32s %s\n' "$(basename "$bug" .patch)" "${caught:-NOT CAUGHT}"
	[ -n "$caught" ] || { missed=1; tail -n 5 "$work/out" >&2; }
done
exit $missed
